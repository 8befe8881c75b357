#!/usr/bin/env python3
"""After the backup one node's maintenance is ended, and another's begun. The catch-up undoes both commands, and the next change
replaces the node that is away for maintenance. CONTROL=1 gives the commands before the backup."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import SMALL, Fleet, main
from restore_rig import catch_up, must


def case(folder):
    fleet = Fleet(folder, nodes=12, flags=[*SMALL, "--dead-after", "3s"])
    in_maintenance = lambda: [it["name"] for it in fleet.status()["nodes"] if it.get("maintenance_seconds")]
    fleet.cli("maintenance", "node-1", "--for", "2h")
    backup = fleet.backup()
    fleet.cli("maintenance", "node-1", "--end")
    fleet.cli("maintenance", "node-2", "--for", "2h")
    if CONTROL:
        backup = fleet.backup()
    must(fleet.s3("PUT", "/reels"))
    say("in maintenance before:", in_maintenance())

    catch_up(fleet, backup)
    after = in_maintenance()
    say("in maintenance after:", after)
    fleet.stop("node-2")
    time.sleep(6)
    fleet.advance()
    shards = next(it["shards"] for it in fleet.status()["nodes"] if it["name"] == "node-2")
    say("after its reboot began, and a change, node-2 has", shards, "shards")
    return after != ["node-2"] or not shards


main(case)
