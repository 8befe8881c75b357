#!/usr/bin/env python3
"""The same with eleven racks, and no fault before the loss: one rack is retired while another is in maintenance.

Ten racks have two nodes, and one has eight. The rack in maintenance holds 9 shards of 100, so one other rack would have to hold 11.
CONTROL=1 ends the maintenance before the change.
"""
import os, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--auto-epoch", "never", "--delete-after", "0s")
racks = {"large": 8, **{f"small{r}": 2 for r in range(10)}}
nodes = {rack: [f"{rack}-{i}" for i in range(count)] for rack, count in racks.items()}
for rack in racks:
    for name in nodes[rack]:
        F.add(name, domain=rack)
F.found()
F.preload(20, 1_000_000)
status = F.until(lambda status: status["margin_shards"] == 10, 30, "the margin is not whole")
say("warnings at first:", status["warnings"])
F.must("maintenance", "--rack", "small1", "--for", "10m")
if CONTROL:
    F.must("maintenance", "--rack", "small1", "--end")
say(F.must("retire", "--rack", "small0") + "\n" + F.must("epoch", "plan"))
F.must("epoch", "advance", "--wait")
F.must("maintenance", "--rack", "small1", "--end")
time.sleep(4)
say("after the change:", F.status()["warnings"])
for name in nodes["large"]:
    F.kill(name)
with ThreadPoolExecutor(20) as pool:
    reads = [code for code, _ in pool.map(F.get, F.blobs)]
say(f"without the large rack, {reads.count(200)} of {len(reads)} blobs can be read")
sys.exit(0 if set(reads) == {200} else 1)
