#!/usr/bin/env python3
"""One ledger machine is off while five uploads are confirmed. The other two lose power 10 s later. The standby comes back with a disk from before
those uploads, with both PostgreSQL's data and etcd's. The machine that was off starts with it, and the primary comes last.
The uploads must still be there. CONTROL=1 takes only PostgreSQL's data back."""

import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, sh, until
from packaged_rig import LEDGERS, Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("the first backups", lambda: all("is verified" in site.log(it) for it in LEDGERS))  # Each begins a new file of WAL.
    until("a bucket", lambda: fleet.write("/reels") == 200)
    primary, standby, third = fleet.settled()
    time.sleep(3)
    fleet.cut(third)
    disk, saved = fleet.data(standby) / ("patroni/postgres" if CONTROL else "patroni"), [f"/reels/take-{it}" for it in range(5)]
    fleet.signal(standby, signal.SIGSTOP)
    sh("cp", "-a", "--sparse=always", disk, fleet.dir / "snapshot")
    fleet.signal(standby, signal.SIGCONT)
    for path in saved:
        until("an upload", lambda path=path: fleet.write(path, path.encode()) == 200)
    time.sleep(10)
    fleet.cut(primary, standby)
    shutil.rmtree(disk)
    (fleet.dir / "snapshot").rename(disk)

    fleet.up(standby, third)
    say("the standby", "leads" if within(50, lambda: fleet.sql(standby, "SELECT pg_is_in_recovery()") == "f") else "waits")
    fleet.up(primary)
    is_well = within(60, lambda: fleet.write("/reels/last") == 200 and all(site.s3("GET", it)[:2] == (200, it.encode()) for it in saved))
    say(fleet.members(standby), "objects:", [within(2, lambda it=it: fleet.sql(it, "SELECT count(*) FROM objects")) for it in LEDGERS])
    say("a read of one gets", *site.s3("GET", saved[0])[:2])
    return not is_well


main(case)
