#!/usr/bin/env python3
"""fourth-8, where the operator names some of the nodes in doubt. The rebuild asks, and the operator answers as it says, with `--retired A,B,none`. No
other node may then be made to leave. CONTROL=1 answers `--retired none`."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, ["--capacity", "100MB", "--disk-kind", "flash"], own_secrets=False)
    blobs = [fleet.put(os.urandom(2_500_000)) for _ in range(22)]
    time.sleep(3)
    nodes, named = list(fleet.nodes), [] if CONTROL else ["node-0", "node-1"]
    for names in nodes[6:], nodes:
        backup = fleet.backup()
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        if names != nodes:
            rebuild_abandoning(fleet, names, show=False)
        elif "--retired none" in fleet.rebuild(names, "--abandon-fragments").stderr:
            if fleet.rebuild(names, "--abandon-fragments", "--retired", ",".join(named + ["none"])).returncode:
                raise SetUp("the answer was refused")
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(f"admin-{len(names)}"))
        until("the gateway", fleet.status)
        fleet.settle()
        time.sleep(3)
    say([line for line in fleet.cli("status").stdout.splitlines() if line.startswith(("Margin", "Nodes", "Space"))], {fleet.get(id)[0] for id in blobs})
    say(states := fleet.states())
    say("an upload gets", fleet.http("PUT", "/v1/blobs", os.urandom(1000))[0])
    return any(state.startswith("retir") for name, state in states.items() if name not in named)


main(case)
