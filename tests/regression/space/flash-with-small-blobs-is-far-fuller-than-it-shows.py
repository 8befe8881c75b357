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
# The record of edits passes, and no replacement needs room for it. It only makes the disk smaller.
record = sum(512 * it.stat().st_blocks for it in os.scandir(F.data("a")) if it.name.startswith(("edits-", "spare")))
disk = shutil.disk_usage(F.data("a"))
rest = (disk.used - record) / (disk.total - record)
say(f"with {len(F.blobs)} blobs the disk is {full():.0%} full, or {rest:.0%} without the record of edits, and status says {fill:.0%}")
sys.exit(int(abs(fill - rest) > 0.02))
