#!/usr/bin/env python3
"""The third ledger machine has been off for longer than the primary keeps WAL, and its disk has no room for two copies. The synchronous standby is lost,
and the third is started. Those two are sound, so uploads must work again. CONTROL=1 leaves its disk with room."""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from machines import main, sh, until
from packaged_rig import within
from sick_ledger_rig import roles, saves, start, told


def case(site):
    fleet = start(site, disks="600m")
    primary, standby, third = fleet.settled()
    fleet.down(third)
    # This stands for a day's commits.
    fleet.sql(primary, "ALTER SYSTEM SET wal_keep_size = 0")
    fleet.sql(primary, "SELECT pg_reload_conf()")
    until("its slot to go", lambda: fleet.sql(primary, "SELECT count(*) FROM pg_replication_slots") == "1")
    needed = fleet.sql(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    for _ in range(20):
        if not (fleet.data(primary) / "patroni/postgres/pg_wal" / needed).exists():
            break
        fleet.sql(primary, "SELECT pg_switch_wal()")
        time.sleep(1.5)
        fleet.sql(primary, "CHECKPOINT")
    else:
        raise SetUp("the primary still has that WAL")
    disk = fleet.data(third)
    size = sum(it.lstat().st_size for it in (disk / "patroni/postgres").rglob("*"))
    if not CONTROL:
        shutil.rmtree(disk / "backups", ignore_errors=True)
        sh("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + size * 11 // 10}", disk)
    until("an upload", lambda: saves(site))
    fleet.cut(standby)
    fleet.up(third)
    works = within(70, lambda: saves(site))
    say(f"the third's copy took {size >> 20} MiB, and {shutil.disk_usage(disk).free >> 20} MiB are free")
    say("an upload works:" if works else "no upload has worked for 70 s:", roles(fleet, primary))
    say("status:", told(site))
    say(*[it for it in site.log(third).splitlines() if "stranded" in it or "repair" in it][-1:])
    return not works


main(case)
