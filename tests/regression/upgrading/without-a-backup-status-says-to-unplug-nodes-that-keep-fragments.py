#!/usr/bin/env python3
"""revive-5 by another route. The blobs are older than the record of edits, and there is no backup, so the rebuild
gives up their fragments and knows of no lost blob. Two nodes that have fragments are then retired. `status` offers
them for unplugging, with no warning, and they are erased. Two of the three missing nodes return, which would have
been enough.

OLD_SHARDTIDE is 6b9345b, only so that the blobs are older than the record, as after any month. CONTROL=1 erases nothing."""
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

    def rebuild(without, token):
        fleet.stop_all()
        fleet.restore()
        names = [it for it in fleet.nodes if it not in without]
        fleet.start_nodes(names)
        rebuild_abandoning(fleet, names)
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(token))
        until("the gateway", fleet.status)
        fleet.settle()

    rebuild(away, "second")
    fleet.cli("retire", *leavers)
    fleet.advance()
    time.sleep(2)
    text = fleet.cli("status").stdout
    unplug = " ".join(re.findall(r"Can (?:unplug|stop) .*", text))
    say("status says:", unplug, "| Warnings:", fleet.status()["warnings"])
    erased = [it for it in leavers if it in unplug and not CONTROL]
    for name in erased:
        fleet.wipe(name)
    rebuild(away[:1] + erased, "third")
    say("the blobs answer", answers := [fleet.get(id)[0] for id in ids])
    return set(answers) != {200}


main(case)
