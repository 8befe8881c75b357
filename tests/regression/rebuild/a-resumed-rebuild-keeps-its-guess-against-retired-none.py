#!/usr/bin/env python3
"""fifth-2 in a rebuild that resumes. A first run has `--retired A,B`, and is killed once it has begun. The second has `--retired A,B,none`. No
other node may then be made to leave. CONTROL=1 has `none` in both."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, ["--capacity", "100MB", "--disk-kind", "flash"], own_secrets=False)
    blobs = [fleet.put(os.urandom(2_500_000)) for _ in range(22)]
    time.sleep(3)
    nodes, named = list(fleet.nodes), ["node-0", "node-1"]
    for names in nodes[6:], nodes:
        backup = fleet.backup()
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        if names != nodes:
            rebuild_abandoning(fleet, names, show=False)
        else:
            first = subprocess.Popen(fleet.rebuild_command(names, "--retired", ",".join(named + ["none"] * CONTROL)), stderr=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
            for line in first.stderr:
                print("      |", line[:200].rstrip())
                if "The settings are" in line:
                    time.sleep(0.15), first.kill()
            if first.wait() == 0:
                raise SetUp("the first run has finished")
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
