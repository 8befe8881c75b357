#!/usr/bin/env python3
"""An empty machine has replaced a ledger machine, and is copying the ledger when the primary is lost. The synchronous standby takes over, but the
copy goes on waiting for the lost machine. So the new primary has no standby, and nothing is saved, though two of the three machines are well.

CONTROL=1 lets the copy finish first.
"""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    primary, successor, new = fleet.settled()
    fleet.cut(new)
    shutil.rmtree(fleet.data(new))
    site.machines[new].filter("tcp sport 7411 limit rate over 2 mbytes/second drop")  # As a large ledger would take a while.
    fleet.up(new)
    until("the copy", (fleet.data(new) / "patroni/postgres.draft/base").exists)
    if CONTROL:
        site.machines[new].filter()
        fleet.settled()
    site.machines[primary].unplug()
    fleet.cut(primary)
    site.machines[new].filter()
    until("the failover", lambda: fleet.sql(successor, "SELECT pg_is_in_recovery()") == "f")
    say("the primary is lost, and its standby is promoted")
    is_well = within(int(os.environ.get("PATIENCE", "60")), lambda: fleet.write("/reels") == 200)
    say(fleet.members(successor), "\n" + site.machines[new].sh("ss", "-Htnop", "dst", f"{fleet.ip(primary)}:7411"))
    return not is_well


main(case)
