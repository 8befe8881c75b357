#!/usr/bin/env python3
"""A route round the fix of twice-4. Three nodes with the join secret die in turn and are retired. The ledger is rebuilt without them, with
no flag, and is backed up. It is lost again. The operator has mended those machines and lists them, since retired ones "are only read
from". The rebuild must refuse or name them, or every blob must be readable once they are erased.

CONTROL=1 gives the second rebuild the first one's backup. HOW=forgotten has no first rebuild: new nodes take their places in the list
after 40 days, which are added to the stopped ledger's clock."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, SMALL, main, until


def case(folder):
    fleet, dead = Fleet(folder, 10, 1, SMALL + ["--dead-after", "3s"], own_secrets=False), ["node-0", "node-1", "node-2"]
    fleet.put(b"first")
    backup = fleet.backup()
    for name in dead:
        fleet.stop(name)
        until("its death", lambda: fleet.states()[name] == "dead")
        fleet.replace([name])
    time.sleep(2)

    def rebuild(names, backup):
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        if fleet.rebuild_as_advised(names).returncode:
            raise SetUp("the rebuild was refused")
        fleet.start_control()
        until("the gateway", fleet.status)
        fleet.settle()

    if os.environ.get("HOW") == "forgotten":
        fleet.stop("coordinator")
        subprocess.run(["sqlite3", f"{folder}/ledger/ledger.db", "UPDATE head SET clock_ms = clock_ms + 40 * 86400000"], check=True)
        fleet.start_coordinator()
        time.sleep(5)
        fleet.add(3)
        if set(dead) & set(fleet.states()):
            raise SetUp("they are not forgotten")
        fleet.cli("retire", "node-13", "node-14", "node-15")
    else:
        rebuild([it for it in fleet.nodes if it not in dead], backup)
    blobs = [fleet.put(os.urandom(900_000)) for _ in range(6)]
    time.sleep(2)
    rebuild(list(fleet.nodes), backup if CONTROL else fleet.backup())
    fleet.whole()
    say("they are", [fleet.states()[it] for it in dead])
    blobs += [fleet.put(os.urandom(900_000)) for _ in range(12)]
    for name in dead:
        fleet.wipe(name)
    say("once they are erased, the blobs get", answers := [fleet.get(id)[0] for id in blobs])
    return set(answers) != {200}


main(case)
