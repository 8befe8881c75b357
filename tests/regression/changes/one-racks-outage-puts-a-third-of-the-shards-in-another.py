#!/usr/bin/env python3
"""When one of ten racks is away for a while, the automatic change drops the limit for every rack, and gives a large one over 2f shards.

Nine racks have two nodes, and one has eight. Each holds f = 10 shards of 100. A small rack is off for half a minute, and comes back.
Later the large one is lost. Nine racks could have held 12 shards each.
CONTROL=1 has an eleventh rack.
"""
import os, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--dead-after", "3s", "--delete-after", "0s")
racks = {"large": 8, **{f"small{r}": 2 for r in range(10 if CONTROL else 9)}}
nodes = {rack: [f"{rack}-{i}" for i in range(count)] for rack, count in racks.items()}
for rack in racks:
    for name in nodes[rack]:
        F.add(name, domain=rack)
F.found()
F.preload(20, 1_000_000)
status = F.until(lambda status: status["margin_shards"] == 10, 30, "the margin is not whole")
say("warnings at first:", status["warnings"])
for name in nodes["small0"]:
    F.kill(name)
time.sleep(7.5)
say("the plan, just before the fleet carries it out by itself:\n" + F.must("epoch", "plan"))
F.until(lambda status: status["epoch"] == 2 and not status["changing"], 60, "no change has replaced the rack")
for name in nodes["small0"]:
    F.start(name)
time.sleep(3)
status = F.until(lambda status: status["margin_shards"] == 10, 30, "the margin is not whole")
say("the rack is back, and the margin whole. Warnings:", status["warnings"])
for name in nodes["large"]:
    F.kill(name)
with ThreadPoolExecutor(20) as pool:
    reads = [code for code, _ in pool.map(F.get, F.blobs)]
say(f"without the large rack, {reads.count(200)} of {len(reads)} blobs can be read")
sys.exit(0 if set(reads) == {200} else 1)
