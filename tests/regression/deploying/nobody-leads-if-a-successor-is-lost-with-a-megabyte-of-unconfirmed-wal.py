#!/usr/bin/env python3
"""The primary is stopped, and its standby takes over. That is backed up, and loses power before any standby has joined it, so it has confirmed nothing.
The old primary comes back, and must lead. CONTROL=1 leaves the backup out."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import LEDGERS, Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("the first backups", lambda: all("is verified" in site.log(it) for it in LEDGERS))
    until("an upload", lambda: fleet.write("/reels") == 200 and fleet.write("/reels/master", b"master") == 200)
    old, successor, third = fleet.settled()
    site.machines[third].filter(outgoing=f"ip daddr {fleet.ip(successor)} tcp dport 7411 drop")
    fleet.down(old)
    until("a failover", lambda: fleet.sql(successor, "SELECT pg_is_in_recovery()") == "f", 90)
    if not CONTROL:
        fleet.sql(successor, "SELECT pg_backup_start('daily', true), pg_backup_stop(false)")  # As any backup, it begins a new file of WAL.
    time.sleep(3)
    fleet.cut(successor)
    site.machines[third].filter()
    fleet.up(old)
    is_well = within(75, lambda: fleet.write("/reels/last") == 200 and site.s3("GET", "/reels/master")[:2] == (200, b"master"))
    say(fleet.members(old), [it for it in site.log(old).splitlines() if "replication lag" in it][-1:])
    return not is_well


main(case)
