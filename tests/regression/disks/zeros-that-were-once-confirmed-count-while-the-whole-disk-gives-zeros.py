#!/usr/bin/env python3
"""Every node's log reads as zeros for a moment, and all recovers. Later the whole of each disk gives zeros, identity and all.
That must count as no damage (guarantees.md: "a run of zeros counts as damage only if the disk answers other reads").

CONTROL=1   without the first fault
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Disk, Fleet

isolate()
F = Fleet("--shards", 4, "--tolerate", 1, "--auto-epoch", "never", "--dead-after", "60s")
disks = {name: Disk(F, name) for name in "abcd"}
[F.add(name) for name in disks]
F.found()
F.preload(8, 300_000)
rotten = lambda: sum(F.metrics(it)["shardtide_rotten_slivers_total"] for it in disks)
if not CONTROL:
    [it.set("lie", f"zeros 0 {1 << 60} log-*") for it in disks.values()]
    F.cli("fsck", timeout=10)
    [it.clear("lie") for it in disks.values()]
    end = time.time() + 30
    while F.cli("fsck", timeout=10)[0]:
        time.sleep(0.5), time.time() < end or give_up("the first fault didn't pass")
before = rotten()
[it.set("zeros") for it in disks.values()]
F.read_all()
more = rotten() - before
[it.clear("zeros") for it in disks.values()]
say(f"disks that gave nothing but zeros had {more:.0f} sound slivers called rotten; reads just afterwards give {F.read_all()}")
sys.exit(int(more > 0))
