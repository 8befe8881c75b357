#!/usr/bin/env python3
"""On every flash node, reads of the log and of the slice files give garbage for longer than `--delete-after`, and the nodes restart. No byte changes, and
no disk is short of room. Then the storage works. The slivers were only doubted, so every blob must come back.

CONTROL=1   `--delete-after` outlasts the fault
"""
import glob, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Disk, Fleet

isolate()
F = Fleet("--shards", 4, "--tolerate", 1, "--auto-epoch", "never", "--dead-after", "60s", "--delete-after", "1h" if CONTROL else "2s")
disks = {name: Disk(F, name, "200m") for name in "abcd"}
[F.add(name) for name in disks]
F.found()
F.preload(30, 1_000_000), time.sleep(1)
used = lambda: [it.used() // 10**6 for it in disks.values()]
say("the disks have", used(), "MB")
[it.set("lie", f"garbage 0 {1 << 60} *[ls][ol][gi][-c]*") for it in disks.values()]
[F.kill(it) for it in disks], [F.start(it) for it in disks], time.sleep(2)
F.cli("fsck", timeout=8)
time.sleep(18)
[it.clear("lie") for it in disks.values()]
say("the storage works, and the disks have", used(), "MB")
print(*[it for it in open(F.dir + "/a.log") if "couldn't free" in it][-1:], end="")
F.blobs, end = dict(list(F.blobs.items())[:4]), time.time() + 12
while set(reads := F.read_all()) != {200} and time.time() < end:
    time.sleep(1)
say("reads of four blobs give", reads)
sys.exit(int(set(reads) != {200}))
