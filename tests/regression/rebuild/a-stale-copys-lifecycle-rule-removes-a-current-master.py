#!/usr/bin/env python3
"""Two copies of the ledger, with no node failed. A bucket expires noncurrent versions after 30 days, and a master that was deleted
by mistake is about to go. The ledger's machine freezes, and a spare takes over. There the editor removes the delete marker, so the
master is current again, and the admin deletes the rule. Both are confirmed. The old machine then wakes up, applies the rule that it
still has, and has the nodes store that when its gateway is sent any CreateBucket, which gets 503. After the rebuild the master is gone.

The one thing that is not an operator's own: the 30 days are stood for by moving the stopped ledger's clock on.

CONTROL=1 has the rule wait a day longer, so that the stale copy finds nothing due."""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import main
from two_ledgers_rig import GRID, TwoCopies, ask, client, in_some_run, rebuild, serve, stop_and_restore


def case(folder):
    fleet = TwoCopies(folder, 5, 2, GRID)
    stale = client(fleet, gateway=1)
    s3, key = client(fleet), {"Bucket": "reels", "Key": "master"}
    s3.create_bucket(Bucket="reels")
    s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
    version = s3.put_object(**key, Body=b"the master")["VersionId"]
    marker = s3.delete_object(**key)["VersionId"]

    say("31 days pass")
    fleet.stop_all(signal.SIGTERM)
    subprocess.run(["sqlite3", f"{folder}/ledger/ledger.db", "UPDATE head SET clock_ms = clock_ms + 31 * 86400000"], check=True)
    fleet.start_nodes(list(fleet.nodes))
    fleet.start_control()
    fleet.ready()
    # A coordinator's first pass over the rules is due 10 s after it starts.
    rule = {"ID": "old", "Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 32 if CONTROL else 30}}
    s3.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
    fleet.put(b"an upload", gateway=1)
    backup = fleet.backup()
    fleet.fail_over()

    s3.delete_object(**key, VersionId=marker)
    s3.delete_bucket_lifecycle(Bucket="reels")
    if ask(s3.get_object, **key) != b"the master":
        raise SetUp("the rule ran before it was deleted")
    say("confirmed: the master is current, and the bucket has", ask(s3.get_bucket_lifecycle_configuration, Bucket="reels"))

    fleet.wake(link_after=11)
    say("CreateBucket for another name, at the stale copy:", ask(stale.create_bucket, Bucket="other"))

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    answers = [ask(s3.get_object, **key), ask(s3.get_object, **key, VersionId=version)]
    say("GET of the key, and of its version:", answers)
    print(fleet.cli("events", "s3://reels").stdout)
    return answers != [b"the master"] * 2


main(in_some_run(case))
