#!/usr/bin/env python3
"""Every disk takes 30 ms for a read. 256 clients upload small files that the cluster has, as in a copy of a folder to a second prefix.

Promise 16: reads keep a share of the capacity. But the nodes go on reading for uploads that have been answered, until those
calls fill the links that downloads use. CONTROL=1 uploads new files.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from outage_rig import READS, Cluster, fail

isolate()
cluster = Cluster(gateways=1, flags=["--shards", "200", "--tolerate", "20"], gateway_flags=["--memory", "16GB"])
master, files = os.urandom(10_000), [os.urandom(200) for _ in range(256)]
answers = [cluster.http(0, "PUT", "/v1/blobs", it) for it in [master, *files]]
all(it.ok for it in answers) or give_up("an upload failed")
path = "/v1/blobs/" + answers[0].json()["id"]
for node in cluster.nodes:
    fail(cluster, node, READS, "delay_enter=30000")
done, statuses = threading.Event(), []


def upload(file):
    while not done.is_set():
        statuses.append(cluster.http(0, "PUT", "/v1/blobs", os.urandom(len(file)) if CONTROL else file).status)
        done.wait(3)


def is_read():
    began, answer = time.monotonic(), cluster.http(0, "GET", path, timeout=30)
    say(f"{len(statuses)} uploads, {statuses.count(503)} of them refused; a read takes {time.monotonic() - began:.1f} s:", answer)
    return answer.body == master


is_read() or give_up("the first read failed")
uploaders = [threading.Thread(target=upload, args=[it], daemon=True) for it in files]
for it in uploaders:
    it.start()
end, wrong = time.monotonic() + 80, []
while time.monotonic() < end and not wrong:
    time.sleep(5)
    wrong += ["a read fails, though every node is well"] * (not is_read())
done.set()
for it in uploaders:
    it.join()
time.sleep(10)
wrong += ["a read fails 10 s after the last upload was answered"] * (not is_read())
verdict(wrong)
