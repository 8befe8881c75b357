#!/usr/bin/env python3
"""The three ledger machines are stopped cleanly, one after another and the primary last, as before planned work on the power. The primary's
machine then fails to boot. The other two have every confirmed commit, but neither is ever promoted, and an empty machine in the place of the
lost one, which is the manual's remedy, doesn't help. With CONTROL=1 it is a standby that fails to boot."""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site).found()
    primary, standby, other = fleet.settled()
    site.put(os.urandom(1000))
    for host in other, standby, primary:
        fleet.down(host)
        say(host, "has stopped")
        time.sleep(float(os.environ.get("GAP", "2")))
    lost = other if CONTROL else primary
    fleet.up(*(it for it in fleet.ledgers if it != lost))
    if within(45, lambda: site.put(os.urandom(1000))):
        return False
    say("with two of the three up, uploads fail for 45 s:", fleet.members())
    shutil.rmtree(fleet.data(lost))
    fleet.up(lost)
    works = within(30, lambda: site.put(os.urandom(1000)))
    say("with an empty machine for the third, they", "work:" if works else "still fail:", fleet.members())
    return True


main(case)
