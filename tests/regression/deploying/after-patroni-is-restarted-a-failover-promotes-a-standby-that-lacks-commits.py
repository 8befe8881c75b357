#!/usr/bin/env python3
"""The primary's Patroni is killed, and `fleet up` restarts it. All looks well, but from then on any standby may confirm a commit, though only one
may be promoted. Later that one's PostgreSQL crashes, an upload is confirmed through the other, and the primary's machine is lost within the
second. The standby that lacks the upload is promoted, and the fleet answers 503 until it is rebuilt. CONTROL=1 leaves Patroni running."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site).found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    if not CONTROL:
        fleet.signal(fleet.settled()[0], signal.SIGKILL, "patroni")
    time.sleep(15)
    primary, standby, _ = fleet.settled()
    say(fleet.members(), "and synchronous_standby_names is", fleet.sql(primary, "SHOW synchronous_standby_names"))

    # Both faults must come before Patroni next looks at the standbys, which it does once a second.
    fleet.signal(primary, signal.SIGSTOP, "patroni")
    fleet.signal(standby, signal.SIGKILL, "postgres")
    status = fleet.write("/reels/master", data := os.urandom(1000), timeout=0.5)
    fleet.cut(primary)
    say(f"PostgreSQL crashed on {standby}, an upload got {status}, and {primary} is lost")
    until("a promotion", lambda: any(host != primary and it[0] == "Leader" for host, it in fleet.members().items()))
    is_well = within(30, lambda: fleet.write("/reels/later") == 200 and (status != 200 or site.s3("GET", "/reels/master")[1] == data))
    say(fleet.members(), "and a read of it gets", site.s3("GET", "/reels/master")[:1 if is_well else 2])
    return not is_well


main(case)
