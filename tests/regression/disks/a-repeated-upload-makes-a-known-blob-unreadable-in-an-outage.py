#!/usr/bin/env python3
"""One gateway has served a master. It is uploaded again through another, while two disks of ten are slow. Later the ledger is away.

Promise 21: the first gateway still serves it. But the sound copy that it remembers has been replaced. CONTROL=1 leaves the disks fast.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from outage_rig import READS, Cluster, fail

isolate()
cluster = Cluster(flags=["--shards", "20", "--tolerate", "2"])
master = os.urandom(300_000)
path = "/v1/blobs/" + cluster.http(0, "PUT", "/v1/blobs", master).json()["id"]
cluster.http(1, "GET", path).body == master or give_up("the first read failed")
faults = [] if CONTROL else [fail(cluster, it, READS, "delay_enter=3000000") for it in cluster.nodes[:2]]
cluster.http(0, "PUT", "/v1/blobs", master).ok or give_up("the second upload failed")
for it in faults:
    cluster.kill(it)
time.sleep(15)
cluster.kill("c0")
time.sleep(3)
say("in the outage a read gets", answer := cluster.http(1, "GET", path))
verdict(["a gateway doesn't serve a blob that it has looked up"] * (answer.body != master))
