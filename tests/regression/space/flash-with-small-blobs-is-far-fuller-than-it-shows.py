#!/usr/bin/env python3
"""Four nodes have a small file system each, and are filled to 70% with blobs of 1 KB. `fill` shows far less.

CONTROL=1   the blobs have 500 KB
KIND=hdd    hard disks
"""
import os, shutil, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 4, "--tolerate", 1, "--auto-epoch", "never", disk=os.environ.get("KIND", "flash"))
[F.add(name, tmpfs="20m", capacity=None) for name in "abcd"]
F.found()
full = lambda: shutil.disk_usage(F.data("a")).used / shutil.disk_usage(F.data("a")).total
while full() < 0.7:
    F.preload(*((1, 500_000) if CONTROL else (60, 1000)))
time.sleep(4)
fill = F.nodes()["a"]["fill"]
say(f"with {len(F.blobs)} blobs the disk is {full():.0%} full, and status says {fill:.0%}")
sys.exit(int(abs(fill - full()) > 0.05))
