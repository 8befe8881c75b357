#!/usr/bin/env python3
"""Everything is rewritten, a new node joins, and the ledger is rebuilt by a scan. That writes an old plain copy to the new disk, which `nodes --readable`
still leaves out. CONTROL=1 leaves out the scan."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from keys_rig import title, upgraded
from rebuild_rig import main, until

WORD, DATA = title("master", 1_500_000)


def case(folder):
    fleet = upgraded(folder, before=lambda it: [it.put(DATA + bytes([nth])) for nth in range(12)])
    fleet.cli("settings", "rewrite-plain", "on")
    until("the rewrite", lambda: fleet.status()["plain_bytes"] == 0)
    time.sleep(3)
    fleet.replace(["node-0"])
    fleet.unplug(["node-0"])
    backup = fleet.backup()
    if not CONTROL:
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(list(fleet.nodes))
        if fleet.rebuild_as_advised(list(fleet.nodes), "--scan").returncode:
            raise SetUp("the rebuild was refused")
        fleet.start_control()
        fleet.ready()
    fleet.whole()
    time.sleep(6)
    listed = {line.split()[0] for line in fleet.cli("nodes", "--readable").stdout.splitlines()[1:]}
    say(fleet.cli("status").stdout.split("Code")[0])
    missed = sorted(set(fleet.showing(WORD)) - listed)
    say("listed to erase:", sorted(listed), "\nnot listed, though `grep` finds the content there:", missed)
    return missed


main(case)
