#!/usr/bin/env python3
"""A fleet with the join secret is a third full. Seven nodes of ten are away for a rebuild. They turn up, and the operator rebuilds with them, from
the latest backup. The fleet must then take uploads. CONTROL=1 takes the first backup again."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, ["--capacity", "40MB", "--disk-kind", "flash"], own_secrets=False)
    blobs = [fleet.put(os.urandom(2_500_000)) for _ in range(22)]
    time.sleep(3)
    backup, loud = fleet.backup(), fleet.rebuild

    def rebuild(*args):
        done = loud(*args, show=False)
        if done.returncode and "--retired none" in done.stderr:
            say(done.stderr.splitlines()[-1])
            done = loud(*args, "--retired", "none", show=False)
        return done

    fleet.rebuild = rebuild
    for names in list(fleet.nodes)[7:], list(fleet.nodes):
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        rebuild_abandoning(fleet, names)
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(f"admin-{len(names)}"))
        until("the gateway", fleet.status)
        fleet.settle()
        time.sleep(3)
        backup = backup if CONTROL else fleet.backup()

    def look():
        say([line for line in fleet.cli("status").stdout.splitlines() if line.startswith(("Margin", "Nodes", "Space"))], {fleet.get(id)[0] for id in blobs})
        say("an upload gets", status := fleet.http("PUT", "/v1/blobs", os.urandom(1000))[0])
        return status

    if look() == 201:
        return False
    fleet.cli("retire", "--undo", *list(fleet.nodes)[:7])
    fleet.advance(30)
    time.sleep(5)
    say("after `retire --undo` and a change:")
    look()
    return True


main(case)
