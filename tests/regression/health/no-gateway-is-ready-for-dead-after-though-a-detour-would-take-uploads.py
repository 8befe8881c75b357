#!/usr/bin/env python3
"""15 shards of 100 die while no upload is under way. Every gateway fails /readyz until they count as dead, so a load balancer
sends no upload, and only an upload asks for a detour. CONTROL=1 sends one past the balancer."""

import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--dead-after", "30s", gateways=2)
for i in range(20):
    F.add(f"n{i}", domain=f"rack{i // 2}")
F.found()
F.preload(4, 200_000)
for name in "n0", "n1", "n2":
    F.kill(name)
if CONTROL:
    say("an upload gets", F.put(200_000)[0])

began = was_ready = time.time()
longest = 0.0
while time.time() < began + 40:
    if any(F.http("GET", "/readyz", port=port)[0] == 200 for port in F.ports):
        was_ready = time.time()
    longest = max(longest, time.time() - was_ready)
    time.sleep(0.2)
if (fresh := F.put(200_000))[0] != 201:
    give_up(f"an upload got {fresh}")
say(f"no gateway was ready for {longest:.1f} s")
verdict([f"a load balancer had nowhere to send uploads for {longest:.0f} s, where about 3 are promised"] * (longest > 6))
