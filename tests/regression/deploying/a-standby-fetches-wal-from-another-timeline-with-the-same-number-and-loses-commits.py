#!/usr/bin/env python3
"""The primary is stopped, and its standby takes over, and analyzes its tables. It loses power before the third server has heard of its timeline. The old
primary comes back, leads, and confirms five uploads. Then the other two lose power, and all three start with sound disks. The uploads must still be there.
CONTROL=1 leaves the analysis out, so that the lost successor has less WAL than the others."""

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
    until("a bucket", lambda: fleet.write("/reels") == 200)
    old, successor, third = fleet.settled()
    site.machines[third].filter(outgoing=f"ip daddr {fleet.ip(successor)} tcp dport 7411 drop")  # It widens a gap of about a second.
    fleet.down(old)
    until("a failover", lambda: fleet.sql(successor, "SELECT pg_is_in_recovery()") == "f", 90)
    if not CONTROL:
        # This stands for autovacuum, which waits for no standby either.
        fleet.sql(successor, "SET synchronous_commit = local; ANALYZE")
    fleet.cut(successor)
    site.machines[third].filter()
    fleet.up(old)
    saved = [f"/reels/take-{it}" for it in range(5)]
    for path in saved:
        until("an upload", lambda path=path: fleet.write(path, path.encode()) == 200, 120)
    time.sleep(3)

    fleet.cut(old, third)
    fleet.up(*LEDGERS)
    is_well = within(100, lambda: fleet.write("/reels/last") == 200 and all(site.s3("GET", it)[:2] == (200, it.encode()) for it in saved))
    say(fleet.members(), "objects:", [within(2, lambda it=it: fleet.sql(it, "SELECT count(*) FROM objects")) for it in LEDGERS])
    say("a read of one gets", *site.s3("GET", saved[0])[:2])
    return not is_well


main(case)
