#!/usr/bin/env python3
"""A blob is deleted after the backup. The backup is restored and a coordinator starts on it before any node. An editor asks
to hold that blob, and gets 503. The fleet is healthy, so its rebuild must not need --abandon-blobs.
With CONTROL=1 nobody asks."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL + ["--delete-after", "1s"])
    id = fleet.put(os.urandom(900_000))
    fleet.cli("retention", "--grace", "0s")
    time.sleep(2)
    backup = fleet.backup()
    fleet.cli("rm", id)
    until("the deletion", lambda: fleet.get(id)[0] == 410)
    until("the collection", lambda: all(it["stored_bytes"] < 50_000 for it in fleet.status()["nodes"]))
    time.sleep(2)
    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_control()
    until("the gateway", fleet.status)
    if not CONTROL:
        say("the hold gets", fleet.http("PUT", f"/v1/blobs/{id}/hold")[0])
    fleet.stop_all()
    fleet.start_nodes(fleet.nodes)
    return "--abandon-blobs" in rebuild_abandoning(fleet, fleet.nodes)


main(case)
