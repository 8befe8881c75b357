#!/usr/bin/env python3
"""At a switch a hard disk reads its whole log back at full speed, whatever the repair rate.

Five nodes with about 80 MB each, and a repair rate of 1 MB/s. A change moves nothing. The kernel's count of what each node
has read is taken 5 s after the switch. CONTROL=1 has flash nodes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import *

isolate()
RATE = 1_000_000
F = Fleet("--code", "grid", "--shards", 100, "--tolerate", 20, "--auto-epoch", "never", "--repair-rate", "1MB", disk="flash" if CONTROL else "hdd")
for i in range(5):
    F.add(f"n{i}")
F.found()
F.preload(16, 12_000_000)
time.sleep(3)


def read_by(name):
    with open(f"/proc/{F.procs[name].pid}/io") as counts:
        return int(counts.readline().split()[1])


before, start = {it: read_by(it) for it in node_names(F)}, time.time()
_, bound = advance(F)
time.sleep(5)
read, took = {it: read_by(it) - before[it] for it in before}, time.time() - start
allowed = RATE * (took + 2.1) + (12 << 20)
say(f"the bound is {bound:.0f} s; a node stores {F.nodes()['n0']['stored_bytes'] / 1e6:.0f} MB; changing: {F.status()['changing']}")
say(f"MB read in {took:.1f} s:", {it: round(n / 1e6) for it, n in read.items()}, f"where promise 15 allows {allowed / 1e6:.0f}")
verdict([f"{it} read {n / 1e6:.0f} MB" for it, n in read.items() if n > 1.5 * allowed])
