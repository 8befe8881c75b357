#!/usr/bin/env python3
"""OLD_SHARDTIDE is a807bacb. A cluster runs the new program, and its upgrade is not yet finished. The operator lowers least-grace to 0
with the join secret. The ledger is lost, and rebuilt from the last backup, with every edit. Then least-grace is a week again.

CONTROL=1 lowers it to 1 s."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import rebuild_rig
from base import CONTROL, OLD, say
from rebuild_rig import Fleet, main
from two_ledgers_rig import GRID, rebuild, serve, stop_and_restore

# The coordinators have their defaults.
rebuild_rig.any_grace = lambda _: []


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID, program=OLD)

    def least_grace():
        time.sleep(12)
        return fleet.cli("settings", "least-grace").stdout.strip()

    fleet.put(b"a master")
    backup = fleet.backup()
    fleet.stop_all()
    fleet.program = rebuild_rig.PROGRAM
    fleet.start_nodes(list(fleet.nodes))
    serve(fleet)
    fleet.cli("settings", "least-grace", "1s" if CONTROL else "0s", "--secret-file", fleet.secret, "--coordinators", fleet.COORDINATOR)
    say("before:", before := least_grace())

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    say("after:", after := least_grace())
    return after != before


main(case)
