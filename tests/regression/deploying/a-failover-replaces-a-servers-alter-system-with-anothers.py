#!/usr/bin/env python3
"""Each ledger server gets its own `shared_buffers` by `ALTER SYSTEM`. The primary is then cut off for 15 s, comes back and is restarted. It must still have its own.
CONTROL=1 leaves the cut out."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from counting_load import Load
from machines import main
from packaged_rig import LEDGERS
from sick_ledger_rig import start


def case(site):
    fleet = start(site)
    load = Load(site, pause=0.2)
    wanted = dict(zip(LEDGERS, ("130MB", "260MB", "390MB")))
    for host, size in wanted.items():
        fleet.sql(host, f"ALTER SYSTEM SET shared_buffers = '{size}'")
    primary = fleet.settled()[0]
    if not CONTROL:
        site.machines[primary].unplug()
        time.sleep(15)
        site.machines[primary].plug()
        time.sleep(10)
        fleet.settled(90)
    fleet.down(primary)
    fleet.up(primary)
    time.sleep(5)
    fleet.settled(90)
    load.stop()
    found = fleet.sql(primary, "SHOW shared_buffers")
    say(f"{primary} has {found}, and the servers were given {wanted}")
    return found != wanted[primary]


main(case)
