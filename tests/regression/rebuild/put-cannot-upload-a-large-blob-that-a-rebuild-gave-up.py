#!/usr/bin/env python3
"""A rebuild gives a blob of 70 MB up. The editor uploads it again with `shardtide put`, as `status` and every 503 advise.
With CONTROL=1 the blob has 5 MB."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL[:-2])
    data, file = os.urandom(5_000_000 if CONTROL else 70_000_000), folder + "/master"
    open(file, "wb").write(data)
    id = fleet.put(data)
    time.sleep(2)
    fleet.stop_all()
    fleet.restore()
    for name in "node-0", "node-1", "node-2":
        fleet.wipe(name)
    fleet.start_nodes(fleet.nodes)
    rebuild_abandoning(fleet, fleet.nodes)
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("later"))
    until("the nodes", lambda: len(fleet.states()) == 10)
    fleet.settle()
    fleet.advance()
    fleet.ready()
    fleet.put(b"uploads work")
    say("the blob answers", fleet.get(id)[0])
    try:
        done = fleet.cli("put", file, check=False, timeout=int(os.environ.get("WAIT", 20)))
        say("put exits with", done.returncode, done.stderr)
    except subprocess.TimeoutExpired as late:
        say("put is still trying:", late.stderr)
    say("the blob answers", status := fleet.get(id)[0])
    return status != 200


main(case)
