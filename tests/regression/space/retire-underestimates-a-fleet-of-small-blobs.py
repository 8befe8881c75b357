#!/usr/bin/env python3
"""Small file systems are filled to 72% with small blobs, and nodes are retired whose leaving takes the rest past 80%.
`retire` must refuse, or else the change must leave room. CONTROL=1 fills them with large blobs."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", "40", "--tolerate", "10", "--dead-after", "10s", "--auto-epoch", "never", "--delete-after", "0s")
names = [f"n{nth}" for nth in range(8)]
for name in names:
    F.add(name, tmpfs="40m", capacity=None)
F.found()
size = 200_000 if CONTROL else int(os.environ.get("SIZE", 300))
used = lambda: (lambda it: 1 - it.f_bavail / it.f_blocks)(os.statvfs(F.data("n7")))
while used() < 0.72:
    F.preload(3 if CONTROL else 50, size)
time.sleep(3)
say(f"{len(F.blobs)} blobs, {used():.2f} used, fill {F.status()['fill']:.2f}")
code, out = F.cli("retire", "n0", "n1")
say(f"retire: exit {code}: {out}")
if code:
    sys.exit(0 if "% full" in out else 2)
say(F.cli("epoch", "advance", "--wait", timeout=120))
time.sleep(5)
upload = F.put(1000)[0]
say(f"{used():.2f} used, fill {F.status()['fill']:.2f}, an upload {upload}")
sys.exit(0 if upload == 201 and used() < 0.8 else 1)
