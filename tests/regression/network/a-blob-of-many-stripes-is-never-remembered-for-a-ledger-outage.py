#!/usr/bin/env python3
"""A scale model with tiny stripes. A gateway reads one large blob, and nothing else. Then the coordinator is
killed. The blob must stay readable through that gateway.

The least size that shows it depends on the processors: about 2,000 stripes with 32 or more, and 16,000 with 4.
CONTROL=1 takes a blob of 500 stripes."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, b3

isolate()
processors = len(os.sched_getaffinity(0))
stripes = 500 if CONTROL else int(os.environ.get("STRIPES", 40_000))
cluster = Cluster(nodes=5, gateways=1, flags=["--shards", "5", "--tolerate", "1", "--stripe-size", "2048"])
data = os.urandom(2008 * stripes)
saved = cluster.http(0, "PUT", "/v1/blobs", data, timeout=200)
saved.ok or give_up(f"the upload: {saved}")
read = lambda: cluster.http(0, "GET", f"/v1/blobs/{b3(data)}", headers={"Range": "bytes=0-99999"})
all(read().body == data[:100_000] for _ in range(3)) or give_up("the first reads")
say(f"the gateway, on {processors} processors, has read a blob of {len(saved.json()['certificate']['stripes'])} stripes three times")
cluster.kill("c0")
time.sleep(4)
answers = [read() for _ in range(3)]
say("with the coordinator killed:", answers[-1])
sys.exit(0 if any(answer.body == data[:100_000] for answer in answers) else 1)
