#!/usr/bin/env python3
"""The primary is stopped, and its standby takes over. That loses power before the third server has heard of its timeline. The old primary comes back
and leads. The lost machine then comes back with its disk, and must follow, so that uploads go on when another machine is stopped.
CONTROL=1 lets the third server hear of the timeline first."""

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
    old, successor, third = fleet.settled()
    if not CONTROL:
        site.machines[third].filter(outgoing=f"ip daddr {fleet.ip(successor)} tcp dport 7411 drop")  # It widens a gap of about a second.
    fleet.down(old)
    until("a failover", lambda: fleet.sql(successor, "SELECT pg_is_in_recovery()") == "f", 90)
    until("an upload", lambda: fleet.write("/reels/first") == 200) if CONTROL else time.sleep(1)
    fleet.cut(successor)
    site.machines[third].filter()
    fleet.up(old)
    until("an upload", lambda: fleet.write("/reels/master", b"master") == 200, 120)

    fleet.up(successor)
    within(1, lambda: fleet.settled(40))
    members = fleet.members(old)
    say(members, [it for it in site.log(successor).splitlines() if "invalid" in it or "incorrect" in it][-1:])
    fleet.down(third if members[old][0] == "Leader" else old)
    return not within(30, lambda: fleet.write("/reels/last") == 200 and site.s3("GET", "/reels/master")[:2] == (200, b"master"))


main(case)
