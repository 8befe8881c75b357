#!/usr/bin/env python3
"""A plain blob of the last release is rewritten after the backup. One node then stops, and the ledger catches up. `stat` says that
every sliver has been verified since the catch-up, though that node has been off. CONTROL=1 takes the backup after the rewrite.

It needs 8a78b3d5 in $OLD_SHARDTIDE.
"""

import datetime
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, OLD, PROGRAM, SetUp, say
from rebuild_rig import SMALL, Fleet, main, until
from restore_rig import must, rebuild


def case(folder):
    if not OLD:
        raise SetUp("set OLD_SHARDTIDE")
    fleet = Fleet(folder, nodes=10, flags=SMALL, program=OLD)
    must(fleet.s3("PUT", "/reels"))
    must(fleet.s3("PUT", "/reels/master", os.urandom(1_500_000)))
    fleet.stop_all(signal.SIGTERM)
    fleet.program = PROGRAM
    fleet.start_nodes(list(fleet.nodes))
    fleet.start_control()
    fleet.ready()
    fleet.whole()
    until("the upgrade", lambda: fleet.cli("upgrade", "--finish"))
    time.sleep(4)
    backup = fleet.backup()
    fleet.cli("settings", "rewrite-plain", "on")
    until("the rewrite", lambda: "AES256" in fleet.s3("HEAD", "/reels/master")[2].values(), 120)
    if CONTROL:
        time.sleep(5)
        backup = fleet.backup()
    must(fleet.s3("PUT", "/later"))

    fleet.stop("node-3")
    stopped = datetime.datetime.now(datetime.UTC)
    time.sleep(5)
    fleet.stop("coordinator")
    fleet.restore(backup)
    rebuild(fleet)
    fleet.start_coordinator()
    fleet.ready()
    checked = until("stat", lambda: fleet.json("stat", "s3://reels/master"))[0]["last_checked"]
    say("node-3 has been off since", stopped, "and last_checked is", checked)
    return bool(checked) and datetime.datetime.fromisoformat(checked) > stopped


main(case)
