#!/usr/bin/env python3
"""On the grid, one slow disk among the survivors sets the pace of a rebuild, so a sound successor misses the bound.

All settings are the defaults: n = 1,000, f = 100. There are 20 nodes. One is dead and is replaced, and another's disk
reads 300 KB/s, which makes f shards. CONTROL=1 kills that node instead, which is the worse fault.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import *

isolate()
F = Fleet("--code", "grid", "--auto-epoch", "never")
disk = Disk(F, "slow")
F.add("slow"), F.joined(["slow"])
for i in range(19):
    F.add(f"n{i}")
F.found()
F.preload(int(E("BLOBS", 40)), 12_000_000)
F.add("new"), F.joined(["new"])
F.kill(E("DEAD", "n3")), F.must("retire", E("DEAD", "n3"))
if CONTROL:
    F.must("maintenance", "slow", "--for", "1h"), F.kill("slow")
else:
    disk.set("arm"), disk.set("slow", E("SPEED", 300_000))
time.sleep(12)
began, bound = advance(F)
ready = lambda status: not any(it["unready_slices"] for it in status["nodes"] if it["name"] != "slow")
in_time = F.until(ready, bound + 2)
say(f"the bound is {bound:.0f} s. After {time.time() - began:.0f} s:\n{summary(F)}")
say("MB read for the rebuild:", {it: n // 10**6 for it in node_names(F) for n in total(F, 'disk_read_bytes_total{purpose="rebuild"', [it]).values()})
if not in_time:
    done = F.until(ready, 80)
    say(f"after {time.time() - began:.0f} s the sound nodes are {'' if done else 'still not '}ready;", F.status()["changes"][-1])
verdict([] if in_time else ["a sound successor was not ready by the bound"])
