#!/usr/bin/env python3
"""A rack is up for one second in every 12. Neither an early change nor the scheduled one replaces it.
CONTROL=1 leaves the rack off, and it is replaced."""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, isolate, say, verdict
from racks_rig import Racks

isolate()
F = Racks("--shards", 100, "--tolerate", 10, "--stripe-size", "300KB", "--dead-after", "2s", "--auto-epoch", "60s",
          "--repair-rate", "1MB").build(11, 2)
rack, done = F.racks[0], False
F.preload(40, 2_000_000)
time.sleep(3)
stored = max(node["stored_bytes"] for node in F.nodes().values())
F.must("repair-rate", f"{stored // 1000}B")
say("a node's data takes 1,000 s at the repair rate, so failed nodes are waited for 3 x 2 s + 10 s")


def upload():
    while not done:
        F.put(20_000)
        time.sleep(0.5)


threading.Thread(target=upload, daemon=True).start()
began, silent, epoch = time.time(), 0, F.status()["epoch"]
F.stop(*rack)
while time.time() < began + 95:
    off = time.time()
    while time.time() < off + 11:
        status = F.status()
        time.sleep(0.5)
    silent += time.time() - off
    kept = [n for n in status["nodes"] if n["name"] in rack and n["shards"]]
    say(f"epoch {status['epoch']}, margin {status['margin_shards']},", [(n["name"], n["fault"], n["fault_seconds"]) for n in kept])
    # Only a change that takes the rack's slices has anything to rebuild.
    if any(change["rebuild_bytes"] for change in status["changes"]):
        say("a change has replaced the rack")
        verdict([])
    if not CONTROL:
        F.go(*rack)
        time.sleep(1)
        F.stop(*rack)
done = True
if status["epoch"] == epoch:
    say("the scheduled change has not started either")
verdict([(f"the rack was off for {silent:.0f} s of {time.time() - began:.0f}, and the wait is 16 s; "
         f"{status['epoch'] - epoch} change(s) started, and it still has all its slices")])
