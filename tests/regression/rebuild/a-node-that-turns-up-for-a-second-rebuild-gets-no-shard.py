#!/usr/bin/env python3
"""One node of ten is away for a rebuild. It turns up, and the operator starts over with it, as docs/ledger.md says. All ten
are well, so the fleet must then survive the loss of one. With CONTROL=1 the first rebuild has it too."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, SMALL, main


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL)
    for _ in range(8):
        fleet.put(os.urandom(900_000))
    time.sleep(2)
    backup = fleet.backup()
    for names in list(fleet.nodes)[0 if CONTROL else 1:], list(fleet.nodes):
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        if fleet.rebuild(names, "--abandon-fragments", show=False).returncode:
            raise SetUp("the rebuild was refused")
        fleet.start_control()
        fleet.ready()
        fleet.settle()
        time.sleep(3)
    status = fleet.status()
    say("shards:", {it["name"]: it["shards"] for it in status["nodes"]}, "nodes that can fail:", status["nodes_can_fail"], status["warnings"])
    return status["nodes_can_fail"] < 1


main(case)
