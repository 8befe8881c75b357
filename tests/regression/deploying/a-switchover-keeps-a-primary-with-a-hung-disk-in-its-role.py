#!/usr/bin/env python3
"""The primary's syncs hang just as the operator runs the manual's `patronictl switchover`. A standby must take over all the same.
CONTROL=1 leaves the switchover out."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from counting_load import Load
from machines import main
from packaged_rig import within
from sick_ledger_rig import Slowed, missing, patronictl, roles, saves, start


def case(site):
    fleet = start(site)
    load = Load(site, pause=0.2)
    primary, _, third = fleet.settled()
    hung = Slowed(fleet.pids(primary, "postgres"), "delay_enter=300s")
    time.sleep(0.5)
    say(f"the syncs of {primary} hang")
    if not CONTROL:
        say("switchover:", patronictl(fleet, third, "switchover", answers="\n\n\ny\n"))
    works = within(60, lambda: saves(site))
    say("an upload works" if works else "no upload has worked for 60 s more", roles(fleet, third))
    if not works:
        say(fleet.patronictl(third, "list"))
        say("flush:", patronictl(fleet, third, "flush", "shardtide", "switchover", "--force"))
    hung.end()
    within(60, lambda: saves(site))
    load.stop()
    return not works or load.wrong or missing(load)


main(case)
