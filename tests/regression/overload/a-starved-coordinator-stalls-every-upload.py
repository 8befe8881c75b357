#!/usr/bin/env python3
"""The known bug starved-ledger. One of two coordinators on PostgreSQL runs for 4 ms in each 1.5 s, and all uploads wait for seconds,
again and again. CONTROL=1 freezes it outright, which costs at most one wait of about 2 s."""

import os
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import itertools

from base import CONTROL, give_up, isolate, say, verdict
from overload_rig import background, fleet, in_memory


class Starved:
    """Lets some processes run for only `runs` seconds after each pause, as a host does that withholds a machine's processors."""

    def __init__(self, pids, runs, pause):
        self.over = threading.Event()
        self.thread = background(self.run, pids, runs, pause)

    def run(self, pids, runs, pause):
        while not self.over.is_set():
            for sign, seconds in [(signal.SIGSTOP, pause), (signal.SIGCONT, runs)]:
                for pid in pids:
                    os.kill(pid, sign)
                self.over.wait(seconds)

    def end(self):
        self.over.set()
        self.thread.join()


SECONDS = 90
isolate()
in_memory()
os.environ["POSTGRES"] = "1"
F = fleet(nodes=5, shards=10, tolerate=2, coordinators=2, gateways=2)
F.preload(10, 10_000)
ended, statuses, end = [], set(), time.time() + SECONDS


def upload():
    while time.time() < end:
        statuses.add(F.put(10_000)[0])
        ended.append(time.time())
        time.sleep(0.05)


threads = [background(upload) for _ in range(8)]
time.sleep(3)
starved = Starved([F.procs["coordinator0"].pid], 0.004, SECONDS - 3 if CONTROL else 1.5)
for thread in threads:
    thread.join()
starved.end()
if len(ended) < 20:
    give_up("hardly any upload has ended")
ended.sort()
stalls = [round(b - a, 1) for a, b in itertools.pairwise(ended) if b - a > 1]
say(f"{len(ended)} uploads got {statuses}; none ended on any gateway for these seconds: {stalls}")
verdict([f"all uploads stood still for {sum(stalls):.0f} s of {SECONDS}, and up to {max(stalls)} s at a time"] if sum(stalls) > 10 else [])
