#!/usr/bin/env python3
"""Three new racks have joined for the next change, and hold nothing. They fall silent together with 15 shards of 100.
Every blob can be read, but no gateway is ready for reads, and no change replaces the dead. CONTROL=1 spares the new racks."""

import os
import signal
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10)
for i in range(20):
    F.add(f"n{i}", domain=f"rack{i // 2}")
F.found()
F.preload(4, 200_000)
new = [f"new{i}" for i in range(6)]
for i, name in enumerate(new):
    F.add(name, domain=f"new-rack{i // 2}")
F.joined(new)
time.sleep(2)

for name in ["n0", "n1", "n2", *([] if CONTROL else new)]:
    F.signal(name, signal.SIGSTOP)
if not any(F.put(200_000)[0] == 201 for _ in range(3)):
    give_up("no detour has taken an upload")
is_repaired = F.until(lambda status: status["epoch"] > 1 and not status["changing"], 90)
status, reads, ready = F.status(), F.read_all(), F.http("GET", "/readyz/reads")
say(f"epoch {status['epoch']}, margin {status['margin_shards']}; reads: {reads}; /readyz/reads: {ready[0]} {ready[1][:160]}")
if set(reads) != {200}:
    give_up("some blobs can't be read")
verdict(["after 90 s no change has replaced the 15 dead shards, for which the wait is 30 s"] * (not is_repaired)
        + ["/readyz/reads fails, though every blob can be read"] * (ready[0] != 200))
