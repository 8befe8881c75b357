#!/usr/bin/env python3
"""One ledger machine is lost. Then the primary's disk begins to die, so that its standby sets its copy aside for a new one, and that machine is lost too.
The operator follows the manual's steps for two lost machines. The survivor had every commit, so the fleet must go on with them, and must at least keep that
copy. CONTROL=1 loses the primary with no warning. SURVIVOR=db2 leaves another machine than the first in `hosts`."""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from machines import main, until
from packaged_rig import LEDGERS, within
from sick_ledger_rig import Slowed, roles, start, told

SURVIVOR = os.environ.get("SURVIVOR", "db1")


def case(site):
    fleet = start(site)
    first, *others = fleet.settled()
    third = next(it for it in reversed(others) if it != SURVIVOR)
    primary = next(it for it in LEDGERS if it not in (SURVIVOR, third))
    fleet.cut(third)

    def have(leader, standby):
        members = fleet.members(SURVIVOR)
        return [members.get(it, [None])[0] for it in (leader, standby)] == ["Leader", "Sync Standby"]

    if first == SURVIVOR:
        until("the standby", lambda: have(SURVIVOR, primary))
        fleet.patronictl(first, "switchover", "--force", "--candidate", fleet.ip(primary))
    until("the roles", lambda: have(primary, SURVIVOR))
    until("an upload", lambda: fleet.write("/reels/master", b"the master") == 200)
    time.sleep(3)

    folder, wal = fleet.data(SURVIVOR) / "patroni", fleet.data(primary) / "patroni/postgres/pg_wal"
    current = fleet.sql(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    files = [f"-P{wal}/{int(current, 16) + it:024X}" for it in range(20)]
    hung = Slowed(fleet.pids(primary, "postgres"), f"delay_enter={'1ms' if CONTROL else '300s'}", "pread64", *files)
    if not CONTROL and not within(70, (folder / "postgres.draft").exists):
        raise SetUp("the standby has begun no copy")
    site.machines[primary].unplug()
    hung.end()
    fleet.cut(primary)
    time.sleep(15)

    def copies():
        return {it.parent.parent.name: it.read_bytes()[:8].hex() for it in folder.rglob("global/pg_control") if "draft" not in str(it)}

    fleet.down(SURVIVOR)
    before = copies()
    say("two machines are lost. The survivor's copies, by their database's ID:", before)
    if not before:
        raise SetUp("it has no copy")
    shutil.rmtree(folder / "etcd")
    signal_file = folder / "postgres/standby.signal"
    was_there = signal_file.exists()
    signal_file.unlink(missing_ok=True)
    for host in primary, third:
        shutil.rmtree(fleet.data(host))
    site.machines[primary].plug()
    fleet.up(*LEDGERS)
    if not was_there and within(15, signal_file.exists):
        signal_file.unlink()
    works = within(60, lambda: fleet.write("/reels/later") == 200 and site.s3("GET", "/reels/master", timeout=5)[1] == b"the master")
    after = copies()
    say("uploads work:" if works else "no upload has worked for 60 s:", roles(fleet, SURVIVOR))
    say("status:", told(site))
    say("its copies are now", after)
    is_kept = set(before.values()) & set(after.values())
    if not is_kept:
        say("the last copy of the ledger has been deleted")
    return not (works and is_kept)


main(case)
