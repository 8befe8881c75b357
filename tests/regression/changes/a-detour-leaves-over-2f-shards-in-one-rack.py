#!/usr/bin/env python3
"""Five racks hold 2f shards each. One is away for seconds, and returns. Later another is lost, and with it what was saved in that blip.
CONTROL=1 leaves the blip out."""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say, verdict
from change_rig import Fleet

isolate()
F = Fleet("--stripe-size", "1MB")
racks = [[f"r{rack}n{node}" for node in range(4)] for rack in range(5)]
for rack, names in enumerate(racks):
    for name in names:
        F.add(name, domain=f"rack{rack}")
F.found()
F.preload(4, 900_000)

away = [] if CONTROL else racks[0]
for name in away:
    F.kill(name)
say("uploads get", [F.put(900_000)[0] for _ in range(2)])
for name in away:
    F.start(name)
time.sleep(10)
F.until(lambda it: it["margin_shards"] == 100 and not it["changing"], 90, "the fleet did not heal")
F.preload(1, 900_000)
time.sleep(10)

for name in racks[1]:
    F.kill(name)
lost = sum(F.get(id)[0] != 200 for id in F.blobs)
verdict([f"the loss of one rack has taken {lost} certified blobs"] * (lost > 0))
