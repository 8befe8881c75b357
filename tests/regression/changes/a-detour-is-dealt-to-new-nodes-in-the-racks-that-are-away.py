#!/usr/bin/env python3
"""Each of ten racks has a node that has joined for the next change. Two racks freeze for some seconds, four times, and never
the same two. Detours go to the frozen newcomers and are of no use, so the epoch's four run out. CONTROL=1 has no newcomers."""

import os
import signal
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from base import CONTROL, isolate, say, verdict
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10)
racks = [[f"rack{rack}-{nth}" for nth in range(2)] for rack in range(10)]
for rack, names in enumerate(racks):
    for name in names:
        F.add(name, domain=f"rack{rack}")
F.found()
for rack, names in enumerate([] if CONTROL else racks):
    names.append(f"new{rack}")
    F.add(names[-1], domain=f"rack{rack}")
F.joined(name for names in racks for name in names)

wrong = []
for first in 0, 2, 4, 6:
    time.sleep(3)
    F.preload(2, 200_000)
    away, before = racks[first] + racks[first + 1], F.nodes()
    for name in away:
        F.signal(name, signal.SIGSTOP)
    began = time.time()
    code, _ = F.put(200_000)
    took, after = time.time() - began, F.nodes()
    for name in away:
        F.signal(name, signal.SIGCONT)
    gained = {name: after[name]["shards"] for name in away if after[name]["shards"] > before[name]["shards"]}
    say(f"racks {first} and {first + 1} are frozen: an upload gets {code} after {took:.1f} s; frozen nodes that have gained shards: {gained}")
    wrong += [f"an upload got {code} in outage {first // 2 + 1} of the epoch"] * (code != 201)
    wrong += [f"a detour gave shards to {', '.join(gained)}, in the racks that it was to go round"] * bool(gained)
    F.until(lambda status: status["margin_shards"] == 10, 60, "the fleet did not heal")
verdict(wrong)
