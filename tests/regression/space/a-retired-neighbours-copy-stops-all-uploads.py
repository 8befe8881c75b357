#!/usr/bin/env python3
"""A retired node's released copy counts as used for its successor on the same file system, so a fleet that is 45% full refuses uploads for three days.

Ten machines have one file system each, 45% full. Three of their nodes are replaced by new ones on the same machines.
CONTROL=1 has --delete-after 0s.
"""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 120, "--tolerate", 12, "--auto-epoch", "never", *(["--delete-after", "0s"] if CONTROL else []))


def add(name, machine):
    os.makedirs(f"{F.dir}/{machine}/{name}")
    os.symlink(f"{F.dir}/{machine}/{name}", F.data(name))
    F.add(name, domain=machine, capacity=None)


for i in range(10):
    os.makedirs(F.data(f"m{i}"))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "small", F.data(f"m{i}")], check=True)
    F.mounts.append(F.data(f"m{i}"))
    add(f"n{i}", f"m{i}")
F.found()
for i in range(3):
    add(f"new{i}", f"m{i}")
F.joined([f"new{i}" for i in range(3)])
# Later this is refused, since uploads stop while both copies are kept.
F.must("retire", "n0", "n1", "n2")
# `status` is seconds behind, so only small steps go by it.
for _ in range(15):
    F.preload(1, 24_000_000)
time.sleep(5)
while F.status()["fill"] < 0.455:
    F.preload(1, 3_000_000), time.sleep(1.3)
say(f"the fleet is {F.status()['fill']:.0%} full")
F.must("epoch", "advance", "--wait")
time.sleep(12)
code, body = F.put(1000)
say(f"after the change it is {F.status()['fill']:.0%} full, and an upload gets {code}", body[:200] if code != 201 else "")
sys.exit(0 if code == 201 else 1)
