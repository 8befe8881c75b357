#!/usr/bin/env python3
"""An admin raises least-grace and delete-after, and both are confirmed. The ledger is lost, and rebuilt without the nodes that have
those edits. It serves for a few seconds. Then the nodes turn up, and the rebuild starts over with them from the same backup, as
docs/ledger.md says. It says that it has every edit, but both settings have their old values.

CONTROL=1 starts no coordinator between the two rebuilds."""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, rebuild_abandoning, until
from two_ledgers_rig import GRID, serve, stop_and_restore


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    until("an upload", lambda: fleet.put(os.urandom(100_000)))
    time.sleep(4)
    backup, left = fleet.backup(), ["node-3", "node-4"]
    fleet.stop(*left)
    for name in "least-grace", "delete-after":
        until("a setting that the nodes have stored", lambda name=name: not fleet.cli("settings", name, "30d").stderr)
    before = fleet.json("settings")
    say("confirmed:", before)

    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(left)
    say("the first rebuild takes", *rebuild_abandoning(fleet, left, show=False))
    if not CONTROL:
        serve(fleet)
        fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
        until("an upload", lambda: fleet.put(b"an edit in between"))
        if fleet.json("settings") == before:
            raise SetUp("the first rebuild had the settings")

    stop_and_restore(fleet, backup)
    rebuild_abandoning(fleet, list(fleet.nodes))
    serve(fleet)
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-3"))
    after = until("the settings", lambda: fleet.json("settings"))
    say("after starting over:", after)
    return after != before


main(case)
