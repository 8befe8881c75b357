#!/usr/bin/env python3
"""A master is locked for compliance for ten years. 40 days later the ledger is rebuilt into an empty database, as when step 2 is
forgotten or the path is mistyped, and with no flag. The rebuild knows that edits are missing, but doesn't stop. The master's name
and lock are gone, and an admin's `rm --all` begins the deletion of its blob.

The one thing that is not an operator's own: the 40 days are stood for by moving the stopped ledger's clock on.

CONTROL=1 restores a backup from before the lock. It lacks the same edits, and the rebuild stops."""

import datetime
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until
from two_ledgers_rig import GRID, ask, client, serve, stop_and_restore


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    time.sleep(3)
    s3, backup = client(fleet), fleet.backup()
    s3.create_bucket(Bucket="reels", ObjectLockEnabledForBucket=True)
    date = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=3650)
    s3.put_object(Bucket="reels", Key="master", Body=b"the master", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=date)
    blob = fleet.json("events", "s3://reels/master")[0]["id"]
    fleet.put(b"a later edit")

    say("40 days pass, in which the nodes are replaced")
    fleet.stop_all(signal.SIGTERM)
    subprocess.run(["sqlite3", f"{folder}/ledger/ledger.db", "UPDATE head SET clock_ms = clock_ms + 40 * 86400000"], check=True)
    fleet.start_nodes(old := list(fleet.nodes))
    serve(fleet)
    until("an edit", lambda: fleet.put(b"a recent edit"))
    time.sleep(3)
    fleet.replace(old)
    time.sleep(3)
    fleet.stop_all()
    fleet.nodes = {name: address for name, address in fleet.nodes.items() if name not in old}

    stop_and_restore(fleet, backup if CONTROL else None)
    done = fleet.rebuild(list(fleet.nodes))
    if done.returncode:
        if "edits" not in done.stderr.splitlines()[-1]:
            raise SetUp("it was refused for another reason")
        return False
    serve(fleet)
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
    until("the token", fleet.status)
    master = ask(client(fleet).get_object, Bucket="reels", Key="master")
    say("GET of the master:", master)
    say("rm --all:", fleet.cli("rm", "--all", blob, check=False).stdout.strip())
    return master != b"the master"


main(case)
