#!/usr/bin/env python3
"""Each `repair-rate` adds dead-after + 9.5 s to the running change's bound, even if the rate stays the same.

A successor keeps freezing for 6 s, so it is to be given up on at the bound. A timer sets the rate that is in force, every 10 s.
CONTROL=1 has no timer.
"""
import json, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 120, "--tolerate", 12, "--auto-epoch", "never")
for i in range(10):
    F.add(f"n{i}")
F.found()
F.preload(40, 1_000_000)
F.add("new"), F.joined(["new"]), time.sleep(2)
rate = F.nodes()["n0"]["stored_bytes"] // 4
F.must("repair-rate", rate)
F.must("retire", "n0")
bound = json.loads(F.must("epoch", "plan", "--json"))["bound_seconds"]
F.must("epoch", "advance")
began = timer = time.time()
while time.time() - began < 2 * bound + 5 and (status := F.status())["changing"]:
    change = status["change"]
    F.signal("new", signal.SIGSTOP)
    F.until(lambda status: not status["changing"], 6)
    F.signal("new", signal.SIGCONT), time.sleep(0.05)
    if not CONTROL and time.time() - timer > 10:
        timer = time.time()
        F.must("repair-rate", rate)
took = time.time() - began
say(f"the plan said {bound:.0f} s, and the rate never changed. After {took:.0f} s:", "it has ended" if not status["changing"] else "it is still running",
    f"; its bound was last {change['bound_seconds']:.0f} s; late: {change['late']}")
sys.exit(1 if took > bound + 3 else 0)
