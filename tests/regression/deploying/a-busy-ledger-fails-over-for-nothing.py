#!/usr/bin/env python3
"""Under load, each processor also has SPINNERS programs that never rest (4), for MINUTES (60). The lead must not change hands."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import say
from counting_load import Load
from machines import main, until
from packaged_rig import LEDGERS, Fleet


def case(site):
    fleet = Fleet(site).found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    primary = fleet.settled()[0]
    before, load = fleet.members()[primary], Load(site)
    count = int(os.environ.get("SPINNERS", "4")) * len(os.sched_getaffinity(0))
    spinners = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(count)]
    try:
        for minute in range(int(os.environ.get("MINUTES", "60"))):
            time.sleep(60)
            say(f"minute {minute + 1}: {len(load.blobs)} blobs, at a load average of {os.getloadavg()[0]:.0f}")
    finally:
        for it in spinners:
            it.kill()
            it.wait()
    load.stop()
    say(fleet.members(), [line for it in LEDGERS for line in site.log(it).splitlines() if "WARNING: repair" in line], load.failures())
    return fleet.members()[primary] != before or load.wrong


main(case)
