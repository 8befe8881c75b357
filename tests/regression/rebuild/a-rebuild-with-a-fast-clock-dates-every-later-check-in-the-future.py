#!/usr/bin/env python3
"""`ledger rebuild` runs on a machine whose clock is 90 days fast. Every other clock is right. A blob that is newer than the backup gets
that date as `certified`, and `last_checked` is never shown as earlier. So `fixity` says for 90 days that it has just been verified.

CONTROL=1 leaves that clock right."""

import os
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from clock_rig import Clock
from rebuild_rig import SMALL, Fleet, main, until


def case(folder):
    fleet = Fleet(folder, 5, 1, [*SMALL, "--code", "grid"])
    until("a bucket", lambda: fleet.s3("PUT", "/reels")[0] == 200)
    backup = fleet.backup()
    until("the master", lambda: fleet.s3("PUT", "/reels/master", os.urandom(100_000))[0] == 200)
    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(list(fleet.nodes))

    clock = Clock(monotonic=False)
    clock.set(0 if CONTROL else 90 * 86400)
    done = subprocess.run([*clock.wrap, *fleet.rebuild_command(fleet.nodes, "--abandon-fragments")], capture_output=True, text=True, check=False)
    say("the rebuild:", done.stderr, done.stdout)
    if done.returncode:
        if "clock" in done.stderr:
            return False
        raise SetUp("the rebuild was refused")
    fleet.start_control()
    fleet.ready()
    fleet.whole()
    until("a clean fsck", lambda: fleet.cli("fsck", "s3://reels"))
    [report] = fleet.json("fixity", "s3://reels")
    say("on", time.strftime("%F", time.gmtime()), "fixity says", report)
    return any(datetime.fromisoformat(report[it]).timestamp() > time.time() + 60 for it in ("certified", "last_checked"))


main(case)
