#!/usr/bin/env python3
"""A route round the fix of manual-4. A cluster of an earlier release loses its ledger, with no backup and four nodes away. This version
rebuilds it, and gives up fragments. One of the four turns up, so the operator rebuilds again, as told, with an empty database. Two nodes
that have fragments then retire, `status` offers them with no warning, and they are erased. Two more return, which would have been enough.

OLD_SHARDTIDE is 6b9345b. CONTROL=1 has that one node there from the start, and so leaves out the second rebuild."""
import os, re, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, program=OLD, own_secrets=False)
    away, leavers = ["node-0", "node-1", "node-2"], ["node-8", "node-9"]
    ids = [fleet.put(os.urandom(900_000)) for _ in range(2)]
    fleet.add(5)
    time.sleep(2)
    fleet.stop_all(signal.SIGTERM)
    fleet.program = PROGRAM

    def rebuild(without, token):
        fleet.stop_all()
        fleet.restore()
        names = [it for it in fleet.nodes if it not in without]
        fleet.start_nodes(names)
        rebuild_abandoning(fleet, names)
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(token))
        until("the gateway", fleet.status)
        # As the rebuild advises for spare nodes that it took for retired.
        for node in fleet.status()["nodes"]:
            if node["state"] in ("retired", "retiring") and node["name"] not in leavers + without:
                fleet.cli("retire", "--undo", node["name"])
        fleet.settle()

    if not CONTROL:
        rebuild(away + ["node-3"], "first")
        time.sleep(2)
    rebuild(away, "second")
    fleet.cli("retire", *leavers)
    fleet.advance()
    time.sleep(2)
    unplug = " ".join(re.findall(r"Can (?:unplug|stop) .*", fleet.cli("status").stdout))
    say("status says:", unplug, "| Warnings:", fleet.status()["warnings"])
    erased = [it for it in leavers if it in unplug]
    for name in erased:
        fleet.wipe(name)
    rebuild(away[:1] + erased, "third")
    say("the blobs answer", answers := [fleet.get(id)[0] for id in ids])
    return set(answers) != {200}


main(case)
