#!/usr/bin/env python3
"""An empty machine replaces a lost ledger machine, and has a power cut while it copies the ledger. It keeps the half of a copy, and never makes
another. CONTROL=1 stops it with SIGTERM at that moment instead."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site).found()
    host = fleet.settled()[2]
    fleet.cut(host)
    shutil.rmtree(fleet.data(host))
    site.machines[host].filter("tcp sport 7411 limit rate over 4 mbytes/second drop")  # As a large ledger would take a while.
    fleet.up(host)
    until("the copy", (fleet.data(host) / "patroni/postgres/base").exists)
    (fleet.down if CONTROL else fleet.cut)(host)
    site.machines[host].filter()
    fleet.up(host)
    is_well = within(1, lambda: fleet.settled(45))
    say(fleet.members())
    if not is_well:
        say("its log has:", [it for it in site.log(host).splitlines() if "INFO:" in it][-1])
    return not is_well


main(case)
