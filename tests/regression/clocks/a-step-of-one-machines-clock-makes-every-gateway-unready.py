#!/usr/bin/env python3
"""The date of one storage machine of five is stepped 3 s forward, as NTP does to a slow clock. It has no gateway and no
coordinator. Every gateway then fails /readyz at once, and refuses an operator's command.

CONTROL=1 steps the last machine's clock, and not the first's. Needs faketime.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, isolate, say, verdict
from clock_rig import Clock, Machines
from outage_rig import request

isolate()
clock = Clock(monotonic=False)
clock.set(-3)
stepped = [f"n{i}" for i in (range(36, 45) if CONTROL else range(9))]
cluster = Machines(5, 9, gateways=3, flags=["--shards", "45", "--tolerate", "9"], wrap={name: clock.wrap for name in stepped})
time.sleep(4)
clock.set(0)
began, none_ready, advance = time.monotonic(), [], None
while time.monotonic() < began + 8:
    answers = [request(port, "GET", "/readyz") for port in cluster.ports]
    if not any(it.ok for it in answers):
        none_ready.append((time.monotonic(), answers[0]))
        advance = advance or cluster.http(0, "POST", "/v1/epoch/advance", {})
    time.sleep(0.05)
if advance:
    say("an advance meanwhile gets", advance)
verdict([f"no gateway was ready for {none_ready[-1][0] - none_ready[0][0]:.1f} s: {none_ready[0][1]}"] if none_ready else [])
