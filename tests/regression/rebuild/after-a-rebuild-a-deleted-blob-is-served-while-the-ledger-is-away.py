#!/usr/bin/env python3
"""Two cuts of a film begin alike, and one node is away while the second is uploaded. After a rebuild they share their
first stripe. One is deleted, and later the ledger is away. With CONTROL=1 they don't begin alike."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until

SETTINGS = ["--dead-after", "5s", "--auto-epoch", "never"]


def case(folder):
    fleet = Fleet(folder, 20, 1, SETTINGS)
    opening = os.urandom(25_000_000)
    fleet.put(opening + os.urandom(1_000_000))
    time.sleep(2)
    fleet.stop("node-3")
    second = (os.urandom(len(opening)) if CONTROL else opening) + os.urandom(1_000_000)
    id = fleet.put(second)

    fleet.stop_all()
    fleet.restore(None)
    fleet.start_nodes(list(fleet.nodes))
    if fleet.rebuild(list(fleet.nodes), *SETTINGS).returncode:
        raise SetUp("the rebuild refused")
    fleet.start_control()
    fleet.ready()
    fleet.whole()

    if fleet.get(id) != (200, second):
        raise SetUp("it can't be read")
    fleet.cli("retention", "--grace", "0s")
    fleet.cli("rm", "--all", id)
    until("its deletion", lambda: fleet.status()["blobs"] == 1)
    time.sleep(10)
    say("the second cut has been deleted for 10 s, and the coordinator stops")
    fleet.stop("coordinator")
    time.sleep(5)
    status, body = fleet.get(id)
    say(f"GET of the deleted blob: {status}, {len(body)} bytes")
    return status == 200


main(case)
