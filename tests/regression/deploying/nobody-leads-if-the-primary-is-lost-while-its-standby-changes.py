#!/usr/bin/env python3
"""The synchronous standby's PostgreSQL crashes. As soon as an upload is confirmed through the other standby, the primary's machine is lost.
One of the two must take over, with that upload. CONTROL=1 leaves 5 s between the upload and the loss."""

import signal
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
    primary, standby, third = fleet.settled()
    fleet.signal(standby, signal.SIGSTOP, "patroni")
    fleet.signal(standby, signal.SIGKILL, "postgres")
    began = time.time()
    until("an upload", lambda: fleet.write("/reels/master", b"master") == 200)
    took = time.time() - began
    time.sleep(5 if CONTROL else 0)
    fleet.cut(primary)
    fleet.signal(standby, signal.SIGCONT, "patroni")
    say(f"an upload got 200 {took:.1f} s after PostgreSQL crashed on {standby}, and {primary} is lost")
    is_well = within(70, lambda: fleet.write("/reels/later") == 200 and site.s3("GET", "/reels/master")[:2] == (200, b"master"))
    say(fleet.members(third))
    return not is_well


main(case)
