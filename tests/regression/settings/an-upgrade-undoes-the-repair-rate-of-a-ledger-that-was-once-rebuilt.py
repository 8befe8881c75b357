#!/usr/bin/env python3
"""A cluster of d0dc5ecb, which is in OLD_SHARDTIDE, was once rebuilt from its ledger, and a command has since set its repair rate. Its
coordinators have `repair-rate = "auto"`, as in deploy/coordinator.toml. An upgrade must keep the rate. CONTROL=1 leaves out the rebuild."""
import os, re, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, say
from rebuild_rig import Fleet, main, rebuild_abandoning


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--shards", "4", "--tolerate", "1", "--repair-rate", "auto"], program=OLD)
    fleet.put(b"a master")
    time.sleep(2)
    if not CONTROL:
        fleet.stop_all()
        fleet.start_nodes(fleet.nodes)
        rebuild_abandoning(fleet, fleet.nodes)
        fleet.start_control()
        fleet.ready()
    fleet.cli("repair-rate", "5MB")
    rate = lambda: re.search("Repair .*", fleet.cli("status").stdout)[0]
    say("before:", before := rate())
    fleet.stop_all(signal.SIGTERM)
    fleet.program = PROGRAM
    fleet.start_control()
    fleet.start_nodes(fleet.nodes)
    fleet.ready()
    say("after:", after := rate())
    return before != after


main(case)
