#!/usr/bin/env python3
"""Five racks hold 2f = 20 shards of 100 each. Four have five nodes, and one has two. One of those two dies, and can't be
replaced without a 21st shard in some rack. From then on no dead node is replaced at all, not even one whose own rack
has four nearly empty nodes to take its 4 shards. Three such nodes die, one in each of three racks, each after
the fleet has had time to repair by itself. All blobs must be readable at the end.

CONTROL=1 gives the small rack a third node."""
import os, sys
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--dead-after", "3s", "--auto-epoch", "15s")
for rack, count in {"a": 5, "b": 5, "c": 5, "d": 5, "small": 3 if CONTROL else 2}.items():
    for i in range(count):
        F.add(f"{rack}{i}", domain=rack)
F.found()
F.preload(4, 300_000)
for name in "small0", "a0", "b0", "c0":
    F.kill(name)
    F.until(lambda status: any(n["name"] == name and n["fault"] for n in status["nodes"]), 20, "it is not named")
    F.until(lambda status: status["margin_shards"] == 10 and not status["changing"], 18)
    status = F.status()
    say(f"{name} died; epoch {status['epoch']}; margin {status['margin_shards']}; an upload gets {F.put(1000)[0]}")
say("warnings:", status["warnings"])
with ThreadPoolExecutor(8) as pool:
    reads = [code for code, _ in pool.map(F.get, F.blobs)]
say(f"{reads.count(200)} of {len(reads)} blobs can be read")
sys.exit(0 if set(reads) == {200} else 1)
