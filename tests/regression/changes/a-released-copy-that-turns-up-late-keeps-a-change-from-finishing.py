#!/usr/bin/env python3
"""A released copy that turns up late is never copied, and yet keeps a lost stripe from counting as lost, so no change can finish.

Ten nodes have grown to twenty, so the old ones have released copies. All lose power. Five old nodes and the new ones come back
with empty disks, which loses the blobs. The other five old ones boot a little later. Then the operator begins a change.
CONTROL=1 has those boot first.
"""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 120, "--tolerate", 12, "--dead-after", "4s", "--auto-epoch", "never", "--code", os.environ.get("CODE", "redstuff"))
old, new = [f"old{i}" for i in range(10)], [f"new{i}" for i in range(10)]
for name in old:
    F.add(name)
F.found()
F.preload(10, 2_000_000)
for name in new:
    F.add(name)
F.joined(new), F.must("epoch", "advance", "--wait"), time.sleep(3)
for name in old + new:
    F.kill(name)
emptied, late = old[:5] + new, old[5:]
for name in emptied:
    F.wipe(name)
for name in late if CONTROL else emptied:
    F.start(name)
time.sleep(12)
for name in emptied if CONTROL else late:
    F.start(name)
F.joined(old + new), time.sleep(8)
bound = json.loads(F.must("epoch", "plan", "--json"))["bound_seconds"]
F.must("epoch", "advance")
began = time.time()
status = F.until(lambda status: not status["changing"], 3 * bound) or F.status()
say(f"the bound is {bound:.0f} s. After {time.time() - began:.0f} s:\n" + "\n".join(F.must("status").splitlines()[:5]))
say("new nodes that store less than a sliver:", [name for name in new if F.nodes()[name]["stored_bytes"] < 10_000])
sys.exit(1 if status["changing"] else 0)
