#!/usr/bin/env python3
"""Twenty nodes with the default code, and no editors. A leaver crashes. One node that neither leaves nor joins, with f/2 shards,
shares its core with 96 busy threads. The rest have other cores. The change goes at that one node's pace, and is late.

The same change is first made with no busy core, and must take under half of its bound, so other load on the machine doesn't decide.
CONTROL=1 leaves the busy threads out. FREEZE=1 freezes the node instead, which is a worse fault.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, give_up, in_memory, isolate, occupy, pin, replace_crashed, say, verdict

isolate()
in_memory()
busy, *others = sorted(os.sched_getaffinity(0))[:6]
if len(others) < 2:
    give_up("it takes three cores")
os.sched_setaffinity(0, others)
F = fleet(nodes=20, shards=1000)
F.preload(100, 20_000_000)
pin(F, ["n5"], [busy])

calm = replace_crashed(F, "n0", "s0")
say("with no busy core:", calm)
if not calm or calm["took_seconds"] > calm["bound_seconds"] / 2:
    give_up("this machine is too busy")
freezes = os.environ.get("FREEZE") == "1"
occupy(F, busy, 0 if CONTROL or freezes else 96)
change = replace_crashed(F, "n1", "s1", also=lambda: freezes and F.signal("n5", signal.SIGSTOP))
say("the second change:", change or "unfinished after 70 s")
say(*[line for line in Path(F.dir, "coordinator0.log").read_text().splitlines() if "is late" in line][:1])
verdict([] if change and change["took_seconds"] <= change["bound_seconds"] else ["the change was late, within f"])
