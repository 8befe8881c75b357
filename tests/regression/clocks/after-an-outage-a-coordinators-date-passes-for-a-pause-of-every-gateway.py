#!/usr/bin/env python3
"""One of two coordinators has a clock that is 5 s fast. PostgreSQL is restarted. Once uploads work again, gateways say that
they have just been paused, and refuse the overwrites of a key's only writer. There are up to four restarts.

CONTROL=1 sets that clock right. Needs faketime.
"""

import itertools
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, isolate, verdict
from clock_rig import Clock, Cluster, s3_clients
from outage_rig import request

isolate()
clock = Clock(monotonic=False)
clock.set(0 if CONTROL else 5)
cluster = Cluster(gateways=3, coordinators=2, ledger="postgres", flags=["--code", "grid"], wrap={"c1": clock.wrap})
clients, sizes, wrong = s3_clients(cluster), itertools.count(1), []
clients[0].must("PUT", "/reels")
for restart in range(4):
    time.sleep(5)
    cluster.stop_postgres()
    time.sleep(3)
    cluster.start_postgres()
    for s3 in clients:
        s3.must("PUT", f"/reels/new-{next(sizes)}", b"new")
    back, refused, paused = time.monotonic(), [], 0
    while time.monotonic() < back + 4:
        paused = max(paused, sum(b"paused" in request(port, "GET", "/readyz").body for port in cluster.ports))
        refused += [answer for s3 in clients if (answer := s3("PUT", "/reels/cut", b"x" * next(sizes))).status != 200]
        time.sleep(0.1)
    if refused or paused:
        wrong = [f"{paused} of 3 gateways failed /readyz for a pause, and {len(refused)} overwrites were refused: {refused[:1]}"]
        break
verdict(wrong)
