#!/usr/bin/env python3
"""Under Red Stuff, old nodes serve a rebuild from the slices that they have handed over, and the change is late.

A fleet grows from 6 nodes to 30. Within --delete-after, one old node is retired, and crashes at the switch.
CONTROL=1 has a short --delete-after, so the released slices have gone by then.
"""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--dead-after", "3s", "--auto-epoch", "never", *(["--delete-after", "3s"] if CONTROL else []))
old, new = [f"old-{i}" for i in range(6)], [f"new-{i}" for i in range(24)]
for name in old:
    F.add(name)
F.found()
F.preload(24, 4_000_000)
for name in new:
    F.add(name)
F.joined(new)
F.must("epoch", "advance", "--wait")
time.sleep(15)
live = max(F.nodes()[name]["stored_bytes"] for name in new)
F.must("repair-rate", live // 25)  # So T is 25 s.
read = lambda name: F.metrics(name).get('shardtide_disk_read_bytes_total{purpose="rebuild"}', 0)
F.must("retire", "old-0")
bound = json.loads(F.must("epoch", "plan", "--json"))["bound_seconds"]
F.must("epoch", "advance")
F.kill("old-0")
began, shown = time.monotonic(), False
while (status := F.status())["changing"] and time.monotonic() - began < bound + 5:
    if status["change"]["late"] and not shown:
        shown = not say(status["warnings"])
    time.sleep(0.5)
if any(node["fault"] for node in status["nodes"] if node["name"] != "old-0"):
    give_up("another node has failed")
change = status["changes"][-1]
took = change["took_seconds"] or change["began_seconds_ago"]
say("read for the rebuild, over what a node holds:", {name: round(read(name) / live, 1) for name in old[1:] + new if read(name)})
say(f"the plan said at most {bound:.1f} s; the change took {took:.1f} s, and gave up on {change['gave_up_on']}")
sys.exit(1 if took > bound + 2 else 0)
