#!/usr/bin/env python3
"""Nodes' clocks are stepped 5 s forward, one node at a time, 10 s apart. A gateway then says that it has been paused, and refuses overwrites.

CONTROL=1 puts each clock right again before the next is stepped.
"""

import atexit
import collections
import itertools
import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from replay_rig import CONTROL, PROGRAM, give_up, s3_rig, say, start, verdict

cluster = start()
names = [f"node-{n}" for n in range(10)]
# Once most nodes are fast, the writer counts as slow, and an overwrite of the same size and second as a late try.
sizes = globals().get("sizes", itertools.count(100))


def step(name, seconds):
    Path(cluster.work, "new").write_text(f"{seconds:+}\n")
    return Path(cluster.work, "new").rename(Path(cluster.work, f"clock-{name}"))


def unready():
    try:
        urllib.request.urlopen(cluster.gateways[0] + "/readyz", timeout=20)
    except urllib.error.HTTPError as error:
        return error.read().decode()


def watch(seconds):
    """One writer overwrites one key."""
    seen, deadline = collections.Counter(), time.monotonic() + seconds
    while time.monotonic() < deadline:
        began = time.monotonic()
        seen["/readyz says that the gateway has been paused"] += "paused" in (unready() or "")
        seen["an overwrite gets 503"] += s3("PUT", "/reels/cut", os.urandom(next(sizes))).status == 503
        time.sleep(0.05)
        if time.monotonic() - began > 1.5:
            give_up("the machine really stalled")
    return +seen


for name in names:
    cluster.signal(name, signal.SIGKILL)
time.sleep(1.5)
for name in names:
    clock = {**s3_rig.clock(""), "FAKETIME_TIMESTAMP_FILE": str(step(name, 0)), "FAKETIME_CACHE_DURATION": "1"}
    del clock["FAKETIME"]
    node = subprocess.Popen([PROGRAM, "node", "--config", f"{cluster.dir}/config/{name}.toml"], env=os.environ | clock,
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(node.kill)
time.sleep(12)
if why := unready():
    give_up(why)
s3 = cluster.client()
s3.must("PUT", "/reels")
for name in names:
    step(name, 5)
    seen = watch(6)
    step(name, 0 if CONTROL else 5)
    seen += watch(4)
    say(f"after the step of {name}:", dict(seen) or "all is well")
    if seen:
        break
verdict([f"{what}, {count} times" for what, count in seen.items()])
