#!/usr/bin/env python3
"""The grid with f = 333, which is in the table of sizing.md. One node is frozen, and 52 clients upload and read.
The gateway's heap grows past its --memory and its connections' allowance.

CONTROL=1 has the default f, no frozen node and no readers. TOLERATE=100 changes only f, and shows it in some runs. MEGABYTES and CORES can be set too.
"""

import os
import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, background, fleet, in_memory, isolate, megabytes, s3_for, say, verdict

MEGABYTES = int(os.environ.get("MEGABYTES", "512"))

isolate()
in_memory()
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:int(os.environ.get("CORES", "4"))])
F = fleet(shards=1000, tolerate=100 if CONTROL else int(os.environ.get("TOLERATE", "333")), memory=f"{MEGABYTES}MB")
s3, body = s3_for(F), os.urandom(35_000_000)
idle = megabytes(F, "gateway0", "RssAnon")
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/a", body)
if not CONTROL:
    F.signal("n3", signal.SIGSTOP)
end = time.time() + 4


def put():
    s3("PUT", f"/reels/{random.random()}", body)


def get(length):
    while time.time() < end:
        start = random.randrange(len(body) - length + 1)
        s3("GET", "/reels/a", headers={"range": f"bytes={start}-{start + length - 1}"})


clients = [background(put) for _ in range(28)] + [background(get, length) for length in [len(body), 3_000_000] * (0 if CONTROL else 12)]
top, allowed = 0, MEGABYTES + len(clients) * 0.787
while any(it.is_alive() for it in clients):
    top = max(top, megabytes(F, "gateway0", "RssAnon") - idle)
    time.sleep(0.02)
say(f"the gateway grew by {top:.0f} MB, where {allowed:.0f} are allowed")
verdict(["it exceeded its memory"] if top > allowed else [])
