#!/usr/bin/env python3
"""A route round the fix of manual-3 and 4. With no backup, and four nodes away, a rebuild gives up the fragments of blobs that are older
than the record, and `status` offers no machine. The rebuilt ledger is backed up. One of the four turns up, so the operator starts over
from step 1, with the latest backup. Two nodes that have fragments then retire, `status` offers them with no warning, and they are
erased. Two more of the four return, which would have been enough.

OLD_SHARDTIDE is 6b9345b, only so that the blobs are older than the record, as after any month.
CONTROL=1 gives the second rebuild an empty database, as the first had. HOW=place leaves it the ledger as it is."""
import os, re, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, program=OLD, own_secrets=False)
    away, leavers = ["node-0", "node-1", "node-2"], ["node-8", "node-9"]
    ids = [fleet.put(os.urandom(900_000)) for _ in range(2)]
    fleet.stop_all(signal.SIGTERM)
    fleet.program = PROGRAM
    fleet.start_control()
    fleet.start_nodes(list(fleet.nodes))
    fleet.ready()
    fleet.add(5)
    fleet.cli("token", "create", "ada")

    def rebuild(without, token, backup=None):
        fleet.stop_all()
        if not backup or os.environ.get("HOW") != "place":
            fleet.restore(backup)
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

    rebuild(away + ["node-3"], "first")
    time.sleep(2)
    rebuild(away, "second", None if CONTROL else fleet.backup())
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
