#!/usr/bin/env python3
"""fourth-8 for nodes that have secrets of their own, once over 256 have ended. A fleet is a third full. Seven nodes of ten are away for a rebuild. They
turn up, and the operator rebuilds with them, from the latest backup. The fleet must then take uploads. CONTROL=1 ends only 8 secrets."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, end_secrets, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, ["--capacity", "40MB", "--disk-kind", "flash"])
    end_secrets(fleet, 8 if CONTROL else 264)
    blobs = [fleet.put(os.urandom(2_500_000)) for _ in range(22)]
    time.sleep(3)
    plain = fleet.rebuild

    def rebuild(*args, **how):
        done = plain(*args, **how)
        return plain(*args, "--retired", "none", **how) if done.returncode and "--retired none" in done.stderr else done

    fleet.rebuild = rebuild
    for names in list(fleet.nodes)[7:], list(fleet.nodes):
        backup = fleet.backup()
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        rebuild_abandoning(fleet, names, show=len(names) == 10)
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(f"admin-{len(names)}"))
        until("the gateway", fleet.status)
        fleet.settle()
        time.sleep(3)
    say([line for line in fleet.cli("status").stdout.splitlines() if line.startswith(("Margin", "Nodes", "Space"))], {fleet.get(id)[0] for id in blobs})
    say("an upload gets", status := fleet.http("PUT", "/v1/blobs", os.urandom(1000))[0])
    return status != 201


main(case)
