#!/usr/bin/env python3
"""Two nodes of ten are restarted with a wrong address for the coordinators, so they run and never join. That is 200 shards, so
every upload is refused, and /readyz must fail.

CONTROL=1 leaves them stopped."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, request, set_flag

isolate()
cluster = Cluster(nodes=10, gateways=1, flags=["--dead-after", "3s"])
for node in cluster.nodes[:2]:
    cluster.kill(node)
    set_flag(cluster, node, "--coordinators", "127.0.0.1:7409")
    CONTROL or cluster.start(node)
began, wrong = time.monotonic(), 0
while time.monotonic() < began + 45 and not wrong:
    upload, ready = cluster.http(0, "PUT", "/v1/blobs", os.urandom(100_000)), request(7500, "GET", "/readyz")
    say("upload:", repr(upload)[:4], repr(upload)[60:200], "/readyz:", ready.status)
    upload.ok and give_up("uploads work")
    wrong += time.monotonic() > began + 25 and ready.ok
    time.sleep(5)
sys.exit(1 if wrong else 0)
