#!/usr/bin/env python3
"""A healthy new machine under a retired name is diagnosed as stalled, and the next change leaves it out.

It follows docs/deploying.md: a new secret, wait until the node has joined, `retire --undo`. Here a
little over two minutes pass between its start and the undo. CONTROL=1 lets only ten seconds pass.
"""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--auto-epoch", "never")
for i in range(13):
    F.add(f"node-{i}")
F.found()
F.preload(10, 500_000)
names = ["node-0", "node-1", "node-2"]
F.must("retire", *names)
F.must("epoch", "advance", "--wait")
F.until(lambda s: sum(n["state"] == "retired" for n in s["nodes"]) == 3, 30, "they did not retire")
for name in names:
    F.kill(name)
    F.wipe(name)
    F.new_secret(name)
    F.start(name)
time.sleep(10 if CONTROL else 130)
F.must("retire", "--undo", *names)
sick = [node["name"] for node in json.loads(F.must("nodes", "--sick", "--json"))]
say("sick:", sick, F.status()["warnings"])
say(F.must("epoch", "advance", "--wait"))
say("\n" + F.must("nodes", *names))
left_out = [name for name in names if F.nodes()[name]["shards"] == 0]
say("left out of the change:", left_out)
sys.exit(1 if sick or left_out else 0)
