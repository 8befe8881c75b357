#!/usr/bin/env python3
"""A fleet that is 70% full is doubled. As soon as `epoch advance --wait` returns, four old nodes are retired, which would leave it 43% full.
CONTROL=1 waits 10 s in between."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--auto-epoch", "never", "--dead-after", os.environ.get("D", "10s"))
for i in range(12):
    F.add(f"node-{i}", capacity="20MB")
F.found()
while (fill := F.status()["fill"]) < 0.7:
    F.preload(max(1, int((0.7 - fill) * 90)), 1_000_000)
    time.sleep(2.5)
new = [f"new-{i}" for i in range(12)]
for name in new:
    F.add(name, capacity="20MB")
F.joined(new)
F.must("epoch", "advance", "--wait")
time.sleep(10 * CONTROL)
code, out = F.cli("retire", "node-0", "node-1", "node-2", "node-3")
say(f"retire: exit {code}: {out}")
time.sleep(10)
say(f"10 s later the fleet is {F.status()['fill']:.0%} full")
sys.exit(1 if code else 0)
