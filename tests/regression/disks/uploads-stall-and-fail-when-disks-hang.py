#!/usr/bin/env python3
"""One node is dead, and then the disks of a rack with f shards hang. An upload waits 20 s, and gets 503 instead of a detour.
CONTROL=1 freezes that rack's nodes instead of their disks."""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say, verdict
from change_rig import Disk, Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--stripe-size", "300KB")
disks = {name: Disk(F, name) for name in ("n0", "n1")}
for nth in range(20):
    F.add(f"n{nth}", domain=f"rack{nth // 2}")
F.found()
F.preload(5, 500_000)
F.kill("n2")
F.preload(5, 500_000)

frozen = [name if CONTROL else f"{name}-disk" for name in disks]
for name in frozen:
    F.signal(name, signal.SIGSTOP)
began = time.time()
code, body = F.put(500_000)
took = time.time() - began
say(f"the upload got {code} after {took:.1f} s", body[:300] if code != 201 else "")
for name in frozen:
    F.signal(name, signal.SIGCONT)
verdict([f"with 15 shards of 100 away an upload got {code}, after {took:.0f} s"] * (code != 201 or took >= 20))
