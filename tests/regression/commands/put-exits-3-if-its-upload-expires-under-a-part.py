#!/usr/bin/env python3
"""A resumed `put` whose upload expires while its first part is arriving exits with 3, "not found", and doesn't begin again.

Neither resuming nor beginning a part counts as touching the upload. The line stalls for 6 s, across the upload's expiry.
CONTROL=1 keeps unfinished uploads for longer.
"""
import os, subprocess, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
from link import Link

F = Fleet("--shards", 40, "--tolerate", 10, "--auto-epoch", "never")
for i in range(5):
    F.add(f"n{i}")
F.found()
F.must("retention", "--abandon-after", "10m" if CONTROL else "20s")
master = os.urandom(80_000_000)
open(f"{F.dir}/master", "wb").write(master)
id = subprocess.run(["b3sum", "--no-names"], input=master, capture_output=True, check=True).stdout.decode().strip()
if F.http("PUT", f"/v1/uploads/{id}/parts/1", master[:1000])[0] != 204:  # What an interrupted put has left.
    give_up("the part was refused")
time.sleep(16)
link = Link(7415, to=7400, stall_after=2_000_000)
threading.Timer(7, link.open.set).start()
F.ports = [7415]
code, out = F.cli("put", f"{F.dir}/master")
say(f"put exits with {code}: {out}")
sys.exit(0 if code in (0, 75) else 1)
