#!/usr/bin/env python3
"""One sector of the primary's WAL reads as zeros, and its machine is reset. PostgreSQL's recovery takes that sector for the end of the WAL.
The server is back before its lease has lapsed, so it keeps the lead without the confirmed commits. Both standbys have them, and neither takes over.

CONTROL=1 only resets the machine.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import LEDGERS, Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    primary = fleet.settled()[0]
    # Each takes a checkpoint, and recovery reads only what follows the last.
    until("the first backups", lambda: all("is verified" in site.log(it) for it in LEDGERS))
    until("a bucket", lambda: fleet.write("/reels") == 200)
    name, offset = fleet.sql(primary, "SELECT * FROM pg_walfile_name_offset(pg_current_wal_insert_lsn() + 4096)").split("|")
    saved = {f"/reels/take-{it}": os.urandom(1000) for it in range(20)}
    for path, body in saved.items():
        until("an upload", lambda path=path, body=body: fleet.write(path, body) == 200)

    def objects():
        return [within(1, lambda host=host: fleet.sql(host, "SELECT count(*) FROM objects")) for host in LEDGERS]

    def is_well():
        return all(site.s3("GET", path)[:2] == (200, body) for path, body in saved.items())

    time.sleep(3)
    say("twenty uploads are confirmed, and the three servers have", objects())
    fleet.cut(primary)
    if not CONTROL:
        with open(fleet.data(primary) / "patroni/postgres/pg_wal" / name, "r+b") as wal:
            wal.seek(int(offset) // 4096 * 4096)
            wal.write(bytes(4096))
    fleet.up(primary)

    def leads_without_them():
        return fleet.sql(primary, "SELECT NOT pg_is_in_recovery() AND count(*) < 20 FROM objects") == "t"

    until("a primary", lambda: within(1, leads_without_them) or is_well(), 120)
    has_healed = within(30, is_well)
    say("they now have", objects(), fleet.members(), "and a read gets", site.s3("GET", "/reels/take-19")[0])
    return not has_healed


main(case)
