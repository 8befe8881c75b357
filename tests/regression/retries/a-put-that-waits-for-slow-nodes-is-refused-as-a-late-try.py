#!/usr/bin/env python3
"""A file is put, deleted and put again within a second, and the nodes keep the last put waiting for 3 s. CONTROL=1 leaves the nodes alone."""

import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels")


def signal_nodes(number):
    for nth in range(0 if CONTROL else 4):
        cluster.signal(f"node-{nth}", number)


for attempt in range(20):
    time.sleep(1.02 - time.time() % 1)
    second, path = int(time.time()), f"/reels/lock-{attempt}"
    s3.must("PUT", path, b"lock")
    s3.must("DELETE", path)
    if time.time() < second + 0.8:
        break
else:
    give_up("two requests took a second")
signal_nodes(signal.SIGSTOP)
threading.Timer(3, signal_nodes, [signal.SIGCONT]).start()
put = s3("PUT", path, b"lock")
verdict([] if put.status == 200 else [f"the put gets {put}"])
