#!/usr/bin/env python3
"""The primary loses power with WAL that it hasn't sent. Its successor loses power as soon as it is promoted, unheard of by the third server.
The old primary comes back and leads. The successor must then follow it. CONTROL=1 lets the successor confirm an upload first."""

import sys
import threading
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
        site.machines[third].filter(outgoing=f"ip daddr {fleet.ip(successor)} tcp dport 7411 drop")
    site.machines[old].filter(outgoing=f"ip daddr {{ {fleet.ip(successor)}, {fleet.ip(third)} }} tcp sport 7411 drop")
    # This stands for autovacuum, which waits for no standby either.
    threading.Thread(target=within, args=(0.1, lambda: fleet.sql(old, "SET synchronous_commit = local; ANALYZE")), daemon=True).start()
    time.sleep(2)
    fleet.cut(old)
    site.machines[old].filter()
    until("a failover", lambda: fleet.sql(successor, "SELECT pg_is_in_recovery()") == "f", 90)
    if CONTROL:
        until("an upload", lambda: fleet.write("/reels/first") == 200)
    fleet.cut(successor)
    site.machines[third].filter()
    fleet.up(old)
    until("an upload", lambda: fleet.write("/reels/master", b"master") == 200, 120)

    fleet.up(successor)
    has_joined = within(1, lambda: fleet.settled(90))
    say(fleet.members(old), [it for it in site.log(successor).splitlines() if "rewind:" in it or "rewound" in it or "requested timeline" in it][:2])
    return not (has_joined and within(30, lambda: site.s3("GET", "/reels/master")[:2] == (200, b"master")))


main(case)
