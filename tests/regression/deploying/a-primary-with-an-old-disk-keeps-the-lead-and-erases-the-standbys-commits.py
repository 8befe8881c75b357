#!/usr/bin/env python3
"""The ledger's three machines lose power, and start together. The primary comes back from a snapshot of its disk. etcd still names it, so it takes the
lead with no look at its position, and both standbys are rewound to it.

CONTROL=1 leaves the primary its disk.
"""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from machines import main, sh, until
from packaged_rig import LEDGERS, Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    primary = fleet.settled()[0]
    until("a bucket", lambda: fleet.write("/reels") == 200)
    fleet.signal(primary, signal.SIGSTOP)
    sh("cp", "-a", "--sparse=always", fleet.data(primary) / "patroni", fleet.dir / "snapshot")
    fleet.signal(primary, signal.SIGCONT)

    saved = {f"/reels/take-{it}": os.urandom(1000) for it in range(10)}
    for path, body in saved.items():
        until("an upload", lambda path=path, body=body: fleet.write(path, body) == 200)
    # So the snapshot is far more than Patroni's 1 MB behind.
    for _ in range(2):
        fleet.sql(primary, "SELECT pg_switch_wal()")
        time.sleep(2)

    def objects():
        return [within(1, lambda host=host: fleet.sql(host, "SELECT count(*) FROM objects")) for host in LEDGERS]

    def is_well():
        return all(site.s3("GET", path)[:2] == (200, body) for path, body in saved.items())

    say("ten uploads are confirmed, and the three servers have", objects())
    fleet.cut(*LEDGERS)
    if not CONTROL:
        shutil.rmtree(fleet.data(primary) / "patroni")
        (fleet.dir / "snapshot").rename(fleet.data(primary) / "patroni")
    fleet.up(*LEDGERS)
    outcome = within(120, lambda: "erased" if objects().count("0") > 1 else is_well())
    time.sleep(5)
    say("they now have", objects(), "and a read gets", site.s3("GET", "/reels/take-0")[0])
    if not outcome:
        raise SetUp("nothing is erased, but nothing can be read")
    return outcome == "erased"


main(case)
