#!/usr/bin/env python3
"""900 players each read a small blob once a second, from a gateway that has looked them all up. PostgreSQL falls silent
for 12 s, as when its machine has crashed. Those reads hang for seconds, and hundreds get 503. That depends on when the
gateway next renews its session, so there are up to six outages.

CONTROL=1 stops PostgreSQL instead, so that it refuses connections.
"""

import collections
import contextlib
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from clock_rig import Cluster


def play(path):
    time.sleep(random.random())
    while not over.wait(1):
        began = time.monotonic()
        reads.append((cluster.http(0, "GET", path), began, time.monotonic()))


def signal_postgres(how):
    parent = int(Path(cluster.pg, "data/postmaster.pid").read_text().split()[0])
    os.kill(parent, how)
    for child in Path(f"/proc/{parent}/task/{parent}/children").read_text().split():
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(child), how)


isolate()
cluster = Cluster(gateways=1, ledger="postgres", flags=["--code", "grid"], gateway_flags=["--memory", "2GB"])
paths = ["/v1/blobs/" + cluster.http(0, "PUT", "/v1/blobs", os.urandom(1000)).json()["id"] for _ in range(50)]
reads, over = [], threading.Event()
players = [threading.Thread(target=play, args=[path]) for path in paths * 18]
[it.start() for it in players]
time.sleep(6)
was_well, refused = all(answer.ok for answer, _, _ in reads), []
for _ in range(6 if was_well else 0):
    outage = time.monotonic()
    cluster.stop_postgres() if CONTROL else signal_postgres(signal.SIGSTOP)
    time.sleep(12)
    during = [it for it in reads if it[1] > outage]
    cluster.start_postgres() if CONTROL else signal_postgres(signal.SIGCONT)
    longest = max((end - began for _, began, end in during), default=12)
    say(dict(collections.Counter(answer.status for answer, _, _ in during)), f"the longest took {longest:.1f} s")
    if refused := [(answer, end - outage) for answer, _, end in during if not answer.ok]:
        break
    time.sleep(random.uniform(5, 7))
over.set()
[it.join() for it in players]
was_well or give_up("reads failed before the outage")
verdict([f"{len(refused)} reads were refused, the first {refused[0][1]:.1f} s into the outage: {refused[0][0]}"] if refused else [])
