#!/usr/bin/env python3
"""An operator restores the ledger and runs `ledger rebuild`, which gives every blob a hold and begins a change. The feed must tell of that command.

With CONTROL=1 the command is `epoch advance`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import SMALL, Fleet, main


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL)
    backup, blob = fleet.backup(), fleet.put(b"a master")
    cursor = fleet.json("events")[-1]["cursor"]
    if CONTROL:
        fleet.advance()
    else:
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(fleet.nodes)
        if fleet.rebuild_as_advised(fleet.nodes).returncode:
            raise SetUp("the rebuild failed")
        fleet.start_control()
        fleet.ready()
    events = fleet.json("events", "--after", cursor)
    say("the blob is held by", fleet.json("stat", blob)[0]["holds"], "and the feed has", [it["command"] for it in events])
    return not events


main(case)
