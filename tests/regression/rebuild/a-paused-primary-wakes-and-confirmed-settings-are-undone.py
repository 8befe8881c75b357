#!/usr/bin/env python3
"""The ledger's machine is paused during an `epoch advance`. At the promoted standby an admin lengthens `delete-after` and `least-grace`, and retires a
node. The machine wakes. Those commands must stand. CONTROL=1 leaves out the advance."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from fork_rig import Missed, Paused, api, main


def case(folder):
    fleet = Paused(folder)
    epoch = fleet.status()["epoch"]
    fleet.put(b"a master", gateway=1)
    time.sleep(1)
    fleet.pause_during([] if CONTROL else [lambda: api(fleet, "POST", "/v1/epoch/advance", {"from": epoch}, gateway=1)], answers=[1, 1, 2])
    fleet.promote()
    fleet.cli("settings", "delete-after", "30d"), fleet.cli("settings", "least-grace", "5d"), fleet.cli("retire", "node-9")
    state = lambda: ({name: value for name, value in fleet.json("settings")[0].items() if name in ("delete-after", "least-grace")} or fleet.json("settings"), fleet.states()["node-9"])
    confirmed = state()
    say("each command has exited with 0:", confirmed)
    time.sleep(5)
    fleet.put(b"a later one")
    time.sleep(3)
    fleet.wake()
    has_caught_up = fleet.catches_up()
    fleet.serves()
    if (now := state())[0] == confirmed[0] and now[1] in (confirmed[1], "retired"):
        raise Missed(f"they stand. The ledger has caught up: {has_caught_up}")
    say("WRONG: now it has", now)
    return True


main(case, tries=6)
