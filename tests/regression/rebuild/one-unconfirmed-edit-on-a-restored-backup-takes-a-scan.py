#!/usr/bin/env python3
"""After a power cut the ledger comes up from its last backup, before the nodes do. The operator makes a token with the join secret,
and is warned that only the ledger has it. Once the nodes are up, `ledger rebuild` refuses to catch up, and asks for a scan of every
disk. Release 0.3.0 catches up.

CONTROL=1 makes no token."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until
from two_ledgers_rig import GRID


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    fleet.s3("PUT", "/reels")
    time.sleep(3)
    backup = fleet.backup()
    if fleet.s3("PUT", "/reels/master", b"the master")[0] != 200:
        raise SetUp("the upload failed")

    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_control()
    time.sleep(1)
    if not CONTROL:
        fleet.token_by_secret("rescue")
        say("the restored ledger has made a token")
    fleet.start_nodes(list(fleet.nodes))
    until("the restore to be noticed", lambda: b"ledger rebuild" in fleet.s3("GET", "/reels/master")[1])

    done = fleet.rebuild(list(fleet.nodes))
    if "takes a scan" in done.stderr:
        return True
    if done.returncode:
        raise SetUp("the rebuild was refused")
    fleet.ready()
    return fleet.s3("GET", "/reels/master")[1] != b"the master"


main(case)
