#!/usr/bin/env python3
"""A legal hold is confirmed, and is then lost with the ledger and three nodes of five. The rebuild says that it may lack the last
edits, and disables the lifecycle rules, so that they remove nothing that was locked. The nodes are replaced. The ledger is lost again,
and rebuilt from the same backup. The hold is still missing, but this rebuild says that it has every edit, and the rules are enabled.

CONTROL=1 takes another backup in between, and uses that."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, rebuild_abandoning, until
from two_ledgers_rig import GRID, ask, client, rebuild, serve, stop_and_restore


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    s3, key = client(fleet), {"Bucket": "reels", "Key": "master"}
    s3.create_bucket(Bucket="reels", ObjectLockEnabledForBucket=True)
    rule = {"ID": "old", "Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 3}}
    s3.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
    cuts = b"the first cut", b"the second cut"
    first, _ = [s3.put_object(**key, Body=it)["VersionId"] for it in cuts]
    time.sleep(4)
    backup = fleet.backup()
    fleet.stop("node-3", "node-4")
    s3.put_object_legal_hold(**key, VersionId=first, LegalHold={"Status": "ON"})

    def state():
        status = s3.get_bucket_lifecycle_configuration(Bucket="reels")["Rules"][0]["Status"]
        say(f"the rule is {status}, and the first cut's legal hold is", ask(s3.get_object_legal_hold, **key, VersionId=first))
        return status

    fleet.stop_all()
    fleet.nodes = {name: fleet.nodes[name] for name in ("node-3", "node-4")}
    stop_and_restore(fleet, backup)
    say("the first rebuild takes", *rebuild_abandoning(fleet, list(fleet.nodes), show=False))
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
    for n in 5, 6, 7:
        name = f"node-{n}"
        fleet.nodes[name] = f"127.0.0.1:{8000 + n}"
        fleet.cli("secret", "node", name, f"{fleet.data(name)}.secret", "--secret-file", fleet.secret)
        os.mkdir(fleet.data(name))
        fleet.start_node(name)
    until("the new nodes", lambda: set(fleet.nodes) <= set(fleet.states()))
    until("a change", lambda: fleet.cli("epoch", "advance", "--supersede"))
    fleet.settle()
    fleet.ready()
    [fleet.put(it) for it in cuts]
    s3 = client(fleet)
    if state() != "Disabled":
        raise SetUp("the first rebuild has left the rule enabled")
    time.sleep(4)

    stop_and_restore(fleet, fleet.backup() if CONTROL else backup)
    rebuild(fleet, "--abandon-edits")
    serve(fleet)
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-3"))
    until("the token", fleet.status)
    s3 = client(fleet)
    return state() != "Disabled"


main(case)
