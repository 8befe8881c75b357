#!/usr/bin/env python3
"""The third machine is off, and reads of the primary's WAL hang. Its standby begins a new copy, which hangs too. The primary is then switched off,
and the third machine on. Those two must go on with every confirmed upload. CONTROL=1 leaves the reads alone."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from counting_load import Load
from machines import main
from packaged_rig import within
from sick_ledger_rig import Slowed, missing, roles, saves, start


def case(site):
    fleet = start(site)
    load = Load(site, pause=0.2)
    primary, standby, third = fleet.settled()
    fleet.down(third)
    time.sleep(3)
    wal = fleet.data(primary) / "patroni/postgres/pg_wal"
    current = fleet.sql(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    files = [f"-P{wal}/{int(current, 16) + it:024X}" for it in range(20)]
    hung = Slowed(fleet.pids(primary, "postgres"), f"delay_enter={'1ms' if CONTROL else '300s'}", "pread64", *files)
    if not within(60, (fleet.data(standby) / "patroni/postgres.draft").exists) and not CONTROL:
        raise SetUp("the standby has begun no copy")
    site.machines[primary].unplug()
    hung.end()
    fleet.cut(primary)
    fleet.up(third)
    works = within(100, lambda: saves(site))
    say("an upload works:" if works else "no upload has worked for 100 s:", roles(fleet, standby), sorted(it.name for it in fleet.data(standby).glob("patroni/postgres*")))
    load.stop()
    return not works or load.wrong or missing(load)


main(case)
