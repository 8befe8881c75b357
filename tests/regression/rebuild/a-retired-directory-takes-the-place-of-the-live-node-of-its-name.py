#!/usr/bin/env python3
"""Caused by the fix of revive-4. Three nodes retire, and new machines later take their names. The ledger is lost. The operator lists
every node by address, with the retired ones, which "can only help". Those come first, so they stay, and the live ones are put out.
Their slivers count as staying. The rebuild must refuse, as it did, or every blob must be readable once they are erased.

CONTROL=1 lists the retired ones last."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, until


def case(folder):
    fleet, names = Fleet(folder, 10, 1, SMALL), ["node-0", "node-1", "node-2"]
    blobs = [fleet.put(os.urandom(900_000)) for _ in range(3)]
    fleet.replace(names)
    time.sleep(2)
    fleet.stop(*names, how=signal.SIGTERM)
    retired = {name + ".retired": fleet.nodes[name] for name in names}
    for n, name in enumerate(names):
        os.rename(fleet.data(name), fleet.data(name + ".retired"))
        os.rename(fleet.data(name) + ".secret", fleet.data(name + ".retired") + ".secret")
        fleet.cli("secret", "node", name, fleet.data(name) + ".secret", "--secret-file", fleet.secret)
        os.mkdir(fleet.data(name))
        fleet.nodes[name] = f"127.0.0.1:{9000 + n}"
    fleet.start_nodes(names)
    time.sleep(2)
    fleet.cli("retire", "--undo", *names)
    until("the new machines", lambda: {it["address"] for it in fleet.status()["nodes"] if it["name"] in names and it["state"] not in ("retired", "dead")} == {fleet.nodes[it] for it in names}, 15)
    others = ["node-10", "node-11", "node-12"]
    fleet.cli("retire", *others)
    fleet.advance()
    until("the retirements", lambda: {fleet.states()[it] for it in others} == {"retired"})
    time.sleep(2)
    backup = fleet.backup()

    fleet.stop_all()
    fleet.restore(backup)
    live = [it for it in fleet.nodes if it not in others]
    fleet.start_nodes(live)
    for key, address in retired.items():
        name, fleet.nodes[key] = key.split(".")[0], address
        fleet.spawn(key, "node", "--name", name, "--domain", name, "--data-dir", fleet.data(key), "--listen", address,
                    "--coordinators", fleet.COORDINATOR, "--secret-file", fleet.data(key) + ".secret")
    fleet.listening(retired)
    if fleet.rebuild_as_advised([*live, *retired] if CONTROL else [*retired, *live]).returncode:
        return False
    say("the retired machines are erased, as docs/ledger.md allows")
    for key in retired:
        fleet.wipe(key)
    fleet.start_control()
    time.sleep(12)
    say("ended:", [name for name, proc in fleet.procs.items() if proc.poll() is not None])
    print(fleet.cli("status", check=False).stdout)
    answers = [fleet.get(id)[0] for id in blobs]
    say("the blobs get", answers)
    return set(answers) != {200}


main(case)
