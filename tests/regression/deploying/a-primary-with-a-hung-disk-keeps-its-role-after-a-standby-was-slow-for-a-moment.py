#!/usr/bin/env python3
"""The third server's syncs take 0.6 s for five seconds, in the last of which the primary's hang. Both standbys are well from then on, and one must take over.
CONTROL=1 leaves the third server's disk alone."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from counting_load import Load
from machines import main
from packaged_rig import within
from sick_ledger_rig import Slowed, missing, roles, saves, start, told


def case(site):
    fleet = start(site)
    load = Load(site, pause=0.2)
    primary, standby, third = fleet.settled()
    slow = Slowed(fleet.pids(third, "postgres"), f"delay_enter={'1ms' if CONTROL else '600ms'}")
    time.sleep(4)
    hung = Slowed(fleet.pids(primary, "postgres"), "delay_enter=300s")
    time.sleep(1)
    slow.end()
    say(f"the syncs of {primary} hang, and {standby} and {third} are well")
    works = within(60, lambda: saves(site))
    say("an upload works" if works else "no upload has worked for 60 s", roles(fleet, third))
    if not works:
        say("status:", told(site))
    hung.end()
    within(60, lambda: saves(site))
    load.stop()
    return not works or load.wrong or missing(load)


main(case)
