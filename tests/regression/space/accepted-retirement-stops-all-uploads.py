#!/usr/bin/env python3
"""`retire` and `epoch plan` accept, without a word, a change that stops all uploads.

A healthy fleet is 69% full, so `status` has no warning. Three of its 20 nodes are retired.
CONTROL=1 retires only one.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--auto-epoch", "never")
for i in range(20):
    F.add(f"node-{i}", capacity="20MB")
F.found()
F.preload(105, 1_000_000)
while True:
    time.sleep(2.5)
    if F.status()["fill"] >= 0.685:
        break
    F.preload(1, 1_000_000)
status = F.status()
say(f"fill {status['fill']:.3f}, warnings {status['warnings']}")
F.must("repair-rate", "500KB")
said = ""
for command in (["retire", "node-0"] + ([] if CONTROL else ["node-1", "node-2"]), ["epoch", "plan"], ["epoch", "advance"]):
    code, out = F.cli(*command)
    say(f"{' '.join(command)}: exit {code}\n{out}")
    said += out
    if code:
        say("refused, which is right")
        sys.exit(0)
tally, why, end = {}, None, None
for _ in range(240):
    changing = F.status()["changing"]
    end = end or (None if changing else time.time() + 15)
    if end and time.time() > end:
        break
    code, body = F.put(100)
    key = ("during" if changing else "after", code)
    tally[key] = tally.get(key, 0) + 1
    why = body if code != 201 else why
    time.sleep(0.5)
status = F.status()
say(f"uploads: {tally}\n{why}")
say(f"fill {status['fill']:.3f}, margin {status['margin_shards']}, sick nodes {[n['name'] for n in status['nodes'] if n['fault']]}")
sys.exit(1 if why and "upload" not in said.lower() else 0)
