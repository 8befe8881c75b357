#!/usr/bin/env python3
"""The primary is stopped, and its standby takes over. That loses power when the third server has fetched its timeline's history, but none of its WAL.
The old primary comes back, and the two must confirm uploads. CONTROL=1 lets the successor confirm one first."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("an upload", lambda: fleet.write("/reels") == 200 and fleet.write("/reels/master", b"master") == 200)
    old, successor, third = fleet.settled()
    timeline = fleet.members(old)[old][2] + 1
    history = fleet.data(third) / f"patroni/postgres/pg_wal/{timeline:08X}.history"
    fleet.signal(third, signal.SIGSTOP, "patroni")
    fleet.down(old)
    until("a failover", lambda: fleet.sql(successor, "SELECT pg_is_in_recovery()") == "f", 90)
    # A standby can fetch the history before the new primary has made its slot, but no WAL. This holds that moment.
    slot = fleet.ip(third).replace(".", "_")
    until("the slot", lambda: fleet.sql(successor, f"SELECT 1 FROM pg_replication_slots WHERE slot_name = '{slot}'"))
    if not CONTROL:
        fleet.signal(successor, signal.SIGSTOP, "patroni")
        fleet.sql(successor, f"SELECT pg_drop_replication_slot('{slot}')")
    fleet.signal(third, signal.SIGCONT, "patroni")
    until("the history", history.exists, 15)
    until("an upload", lambda: fleet.write("/reels/first") == 200) if CONTROL else time.sleep(1)
    fleet.cut(successor)
    if not CONTROL and list(history.parent.glob(f"{timeline:08X}0*")):
        raise SetUp("it has WAL of that timeline")
    fleet.up(old)
    is_well = within(70, lambda: fleet.write("/reels/last") == 200 and site.s3("GET", "/reels/master")[:2] == (200, b"master"))
    say(fleet.members(old), [it for it in site.log(third).splitlines() if "timeline" in it and "not" in it][-2:])
    return not is_well


main(case)
