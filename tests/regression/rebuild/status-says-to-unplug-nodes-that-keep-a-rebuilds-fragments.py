#!/usr/bin/env python3
"""Two nodes are retiring, and the ledger is lost while three others are away. A rebuild gives the blobs up, and says that the
nodes keep what is left for a week. `status` says that the leavers can be unplugged, and they are erased. Two of the missing
nodes return, which would have been enough. With CONTROL=1 the leavers are not erased."""
import os, re, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL)
    away, leavers = ["node-0", "node-1", "node-2"], ["node-8", "node-9"]
    ids = [fleet.put(os.urandom(900_000)) for _ in range(2)]
    fleet.add(5)
    fleet.cli("retire", *leavers)
    time.sleep(2)
    backup = fleet.backup()

    def rebuild(without, token):
        fleet.stop_all()
        fleet.restore(backup)
        names = [it for it in fleet.nodes if it not in without]
        fleet.start_nodes(names)
        rebuild_abandoning(fleet, names)
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(token))
        until("the gateway", fleet.status)
        fleet.settle()

    rebuild(away, "second")
    time.sleep(2)
    text = fleet.cli("status").stdout
    unplug = " ".join(re.findall(r"Can (?:unplug|stop) .*", text))
    say("status says:", unplug, "|", *re.findall(r"Warning: A rebuild of.*", text))
    erased = [it for it in leavers if it in unplug and not CONTROL]
    for name in erased:
        fleet.wipe(name)
    rebuild(away[:1] + erased, "third")
    say("the blobs answer", answers := [fleet.get(id)[0] for id in ids])
    return set(answers) != {200}


main(case)
