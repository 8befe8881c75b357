#!/usr/bin/env python3
"""One ledger machine is off. The primary's PostgreSQL crashes with WAL that it hasn't sent, and its standby takes over. The old primary gets the
new timeline's history, and both lose power before its rewind has ended. It comes back with the third machine, and must lead, since its successor has
confirmed nothing. The successor must then follow it. CONTROL=1 lets the rewind end first."""

import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    old, successor, third = fleet.settled()
    fleet.down(third)
    until("an upload", lambda: fleet.write("/reels/first", b"first") == 200)
    site.machines[old].filter(outgoing=f"ip daddr {fleet.ip(successor)} tcp sport 7411 drop")
    # This stands for autovacuum, which waits for no standby either.
    threading.Thread(target=within, args=(0.1, lambda: fleet.sql(old, "SET synchronous_commit = local; ANALYZE")), daemon=True).start()
    time.sleep(2)
    history = fleet.data(old) / f"patroni/postgres/pg_wal/{fleet.members(old)[old][2] + 1:08X}.history"
    fleet.signal(old, signal.SIGKILL, "postgres")
    deadline = time.time() + 60
    while not history.exists():
        if time.time() > deadline:
            raise SetUp("it has fetched no history")
        time.sleep(0.002)
    site.machines[old].filter() if CONTROL else fleet.signal(old, signal.SIGSTOP, "patroni")
    if CONTROL:
        until("an upload", lambda: fleet.write("/reels/second") == 200)
    fleet.cut(old, successor)
    if not CONTROL and "pg_rewind exit code" in site.log(old):
        raise SetUp("it has been rewound")
    site.machines[old].filter()
    fleet.up(old, third)

    def works():
        return fleet.write("/reels/last") == 200 and site.s3("GET", "/reels/first")[:2] == (200, b"first")

    is_well = within(55, works)
    say(fleet.members(third), [it for it in site.log(old).splitlines() if "requested timeline" in it][-1:])
    fleet.up(successor)
    return not (is_well and within(1, lambda: fleet.settled(90)) and within(20, works))


main(case)
