#!/usr/bin/env python3
"""One ledger machine is away while the lead changes hands twice. Another is copied anew, and takes the lead.
The first comes back, and never streams. So uploads stop when one more machine is stopped, though two are up.

CONTROL=1 copies nothing anew.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    first, second, away = fleet.settled()

    def leads(primary, standby):
        def works():
            members = fleet.members(primary)
            return (members[primary][0], members[standby][0]) == ("Leader", "Sync Standby") and fleet.write("/reels/take", os.urandom(9)) == 200
        until(f"{primary} to lead", works, 60)

    def hand_over(old, new):
        leads(old, new)
        fleet.patronictl(old, "switchover", "--leader", fleet.ip(old), "--candidate", fleet.ip(new), "--force")
        leads(new, old)
        say(new, "leads")

    fleet.down(away)
    hand_over(first, second)
    hand_over(second, first)
    if not CONTROL:
        fleet.patronictl(first, "reinit", "shardtide", fleet.ip(second), "--force", "--wait")
        say(second, "is copied anew")
        time.sleep(5)
    hand_over(first, second)
    fleet.up(away)
    has_joined = within(60, lambda: fleet.settled(1))
    say(f"{away} is back:", fleet.members(second), [it for it in site.log(away).splitlines() if "FATAL" in it][-1:])
    fleet.down(first)
    works = within(45, lambda: fleet.write("/reels/last", b"master", timeout=15) == 200)
    say(f"without {first}, uploads", "work" if works else "have stopped")
    return not (has_joined and works)


main(case)
