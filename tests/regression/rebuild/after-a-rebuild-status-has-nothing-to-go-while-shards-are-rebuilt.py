#!/usr/bin/env python3
"""A scan leaves one node out, so its change has to rebuild that node's shards. `status` says that 0 B are to go.

CONTROL=1 replaces the node in an ordinary change."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until
from two_ledgers_rig import GRID, serve


def case(folder):
    fleet = Fleet(folder, 10, 1, [*GRID, "--dead-after", "3s"])
    for _ in range(20):
        fleet.put(os.urandom(1_500_000))
    fleet.cli("settings", "repair-rate", "10KB")
    gone, *others = fleet.nodes
    if CONTROL:
        fleet.stop(gone)
        until("its death", lambda: fleet.states()[gone] == "dead")
        fleet.cli("retire", gone)
        fleet.cli("epoch", "advance")
    else:
        fleet.stop_all()
        fleet.start_nodes(others)
        if fleet.rebuild_as_advised(others, "--scan").returncode:
            raise SetUp("the rebuild was refused")
        serve(fleet)
    time.sleep(5)
    status = fleet.status()
    if not status["changing"] or status["margin_shards"] == status["tolerate"]:
        raise SetUp("the shards have been rebuilt already")
    say(fleet.cli("status").stdout.splitlines()[:3])
    return status["change"]["left_to_rebuild_bytes"] == 0


main(case)
