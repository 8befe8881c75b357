#!/usr/bin/env python3
"""Four racks have six nodes, and a fifth has two, all of one size. The planner gives that rack 20 of the 100 shards, so its
nodes reach 80% while the fleet's disks are a third full, and uploads get 503. It relieves a node only from 90%, so neither
an advance nor the documented cure (add nodes and advance) moves one shard off them.

CONTROL=1 gives all the nodes one rack."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--auto-epoch", "never")
add = lambda name, rack: F.add(name, domain="one" if CONTROL else rack, capacity="30MB")
for rack, count in {"a": 6, "b": 6, "c": 6, "d": 6, "small": 2}.items():
    for i in range(count):
        add(f"{rack}{i}", rack)
F.found()

def show(when):
    time.sleep(4)
    code, body = F.put(2_000_000)
    status = F.status()
    nodes = status["nodes"]
    used = sum(n["stored_bytes"] for n in nodes) / sum(n["capacity"] for n in nodes)
    small = [(n["shards"], round(n["fill"], 2)) for n in nodes if n["domain"] == "small"]
    say(f"{when}: the disks are {used:.0%} full; the small rack's shards and fills: {small}; an upload gets {code}", body[50:260] if code != 201 else "")
    return code, status

for _ in range(60):
    if F.put(2_000_000)[0] != 201:
        break
    time.sleep(0.02 if F.status()["fill"] < 0.5 else 1)
show("after the uploads")
say(F.must("epoch", "advance", "--wait"))
show("after an advance")
for rack in "abcd":
    add(f"{rack}-new", rack)
F.joined([f"{rack}-new" for rack in "abcd"])
time.sleep(2)
say(F.must("epoch", "advance", "--wait"))
code, status = show("after four more nodes and an advance")
say("warnings:", status["warnings"])
sys.exit(0 if code == 201 else 1)
