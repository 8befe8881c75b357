#!/usr/bin/env python3
"""Red Stuff, twenty nodes and one random blob of 100 KB. The node that holds most of it dies. `epoch plan` then says that nodes
will send less than half of what is to be rebuilt.

CONTROL=1 uses the grid.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, Fleet, give_up, in_memory, isolate, say, verdict

isolate()
in_memory()
F = Fleet("--auto-epoch", "never", "--code", "grid" if CONTROL else "redstuff")
names = [f"n{i}" for i in range(20)]
for name in names:
    F.add(name)
F.found()
F.preload(1, 100_000)
fullest = max(names, key=lambda name: F.metrics(name)['shardtide_sliver_written_bytes_total{purpose="upload"}'])
F.add("successor")
F.joined(["successor"])
F.kill(fullest)
F.until(lambda status: [it["name"] for it in status["nodes"] if it["state"] == "dead"] == [fullest], 60, "it alone is not dead")
plan = json.loads(F.http("GET", "/v1/epoch/plan")[1])
rebuilt, sent = plan["rebuild_bytes"] or give_up("nothing is to be rebuilt"), plan["rebuild_network_bytes"]
say(f"to rebuild {rebuilt} bytes, nodes are to send {sent}")
verdict([f"{sent} bytes can't carry {rebuilt}"] if 2 * sent < rebuilt else [])
