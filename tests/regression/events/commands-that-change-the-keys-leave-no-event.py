#!/usr/bin/env python3
"""`key recovery`, `key new` and `key new --end-recovery-keys` leave no event, though the first grants a key to the whole archive.
CONTROL=1 gives other commands with the join secret in their place."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from keys_rig import Keyed
from rebuild_rig import SMALL, main

KEYS = ["key recovery", "key new", "key new --end-recovery-keys"]
OTHERS = ["token create ada --role read", "settings least-grace 1h"]


def case(folder):
    fleet, silent = Keyed(folder, nodes=10, flags=SMALL), []
    for command in OTHERS if CONTROL else KEYS:
        before = fleet.json("events")
        fleet.cli(*command.split(), "--secret-file", fleet.secret, "--coordinators", fleet.COORDINATOR)
        time.sleep(2)
        new = fleet.json("events")[len(before):]
        say(command, "leaves", [(it["what"], it["command"]) for it in new])
        silent += [] if new else [command]
    return silent


main(case)
