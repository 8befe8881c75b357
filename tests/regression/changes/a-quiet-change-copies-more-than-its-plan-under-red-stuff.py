#!/usr/bin/env python3
"""Red Stuff, twenty nodes, four blobs of 300 KB, and no load. The nodes are replaced two at a time. Some of those healthy handoffs
copy far over 1.1 times their plan, which takes every shard to hold the same.

CONTROL=1 uses the grid.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, Fleet, in_memory, isolate, say, verdict

isolate()
in_memory()
F = Fleet("--auto-epoch", "never", "--code", "grid" if CONTROL else "redstuff")
for i in range(20):
    F.add(f"n{i}")
F.found()
F.preload(4, 300_000)
ratios = []
for i in range(0, 20, 2):
    successors = [f"s{i}", f"s{i + 1}"]
    for name in successors:
        F.add(name)
    F.joined(successors)
    F.must("retire", f"n{i}", f"n{i + 1}")
    F.must("epoch", "advance", "--wait")
    copied = sum(F.metrics(name)['shardtide_sliver_written_bytes_total{purpose="copy"}'] for name in successors)
    ratios.append(round(copied / F.status()["changes"][-1]["move_bytes"], 3))
say("copied over planned:", ratios)
verdict([f"a change copied {max(ratios)} times its plan"] if max(ratios) > 1.1 else [])
