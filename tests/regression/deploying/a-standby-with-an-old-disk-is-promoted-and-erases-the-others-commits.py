#!/usr/bin/env python3
"""The ledger's three machines lose power. The synchronous standby comes back from a snapshot of its disk, and the primary
is the last to start. The standby is promoted, though etcd knows that it is far behind, and the other two are rewound.

CONTROL=1 leaves the standby its disk.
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
    fleet = Fleet(site).found()
    roles = primary, standby, other = fleet.settled()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    fleet.signal(standby, signal.SIGSTOP)
    sh("cp", "-a", "--sparse=always", fleet.data(standby), fleet.dir / "snapshot")
    fleet.signal(standby, signal.SIGCONT)

    saved = {f"/reels/take-{it}": os.urandom(1000) for it in range(10)}
    for path, body in saved.items():
        until("an upload", lambda path=path, body=body: fleet.write(path, body) == 200)
    # As every backup does. It stands for the megabytes that a fleet writes between a snapshot and its use.
    for _ in range(2):
        fleet.sql(primary, "SELECT pg_switch_wal()")
        time.sleep(3)
    if fleet.settled() != roles:
        raise SetUp("the standbys have changed places")

    def objects():
        return {host: within(2, lambda host=host: fleet.sql(host, "SELECT count(*) FROM objects")) for host in roles}

    say("ten uploads are confirmed; the primary, its synchronous standby and the other have", objects())
    fleet.cut(*LEDGERS)
    if not CONTROL:
        shutil.rmtree(fleet.data(standby))
        (fleet.dir / "snapshot").rename(fleet.data(standby))
    fleet.up(standby, other)
    is_promoted = within(60, lambda: fleet.sql(standby, "SELECT pg_is_in_recovery()") == "f")
    say("the standby is promoted:" if is_promoted else "nobody is promoted:", objects())
    fleet.up(primary)
    is_well = within(60, lambda: all(site.s3("GET", path)[:2] == (200, body) for path, body in saved.items()))
    left = objects()
    say("with the primary back:", left, "and a read gets", site.s3("GET", "/reels/take-0")[0])
    if not is_well and "0" not in (left[primary], left[other]):
        raise SetUp("nothing is erased, but nothing can be read")
    return not is_well


main(case)
