#!/usr/bin/env python3
"""The ledger's URL lists three servers, with a blank after each comma. The coordinator works, and says nothing of it.
After a failover it never finds the new primary. To refuse such a URL at the start would be right too.

CONTROL=1 has no blanks.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from failover import ThreeServers
from rebuild_rig import main, until


def case(folder):
    fleet, log = ThreeServers(folder, 10, 1, ["--code", "grid"], postgres=True), Path(folder, "logs/coordinator.log")
    fleet.stop("coordinator")
    log.unlink()
    if not CONTROL:
        fleet.ledger = fleet.ledger.replace(",", ", ")
    fleet.start_coordinator()
    coordinator = fleet.procs["coordinator"]
    until("an upload", lambda: coordinator.poll() or fleet.put(b"before the failover"))
    if coordinator.poll():
        return False
    say("its warnings so far:", [it for it in log.read_text().splitlines() if "WARN" in it or "ERROR" in it])
    try:
        fleet.fail_over()
    except SetUp as why:
        say(why, "|", log.read_text().splitlines()[-1])
        return True
    return False


main(case)
