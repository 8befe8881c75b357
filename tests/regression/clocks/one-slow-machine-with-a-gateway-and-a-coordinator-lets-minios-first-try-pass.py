#!/usr/bin/env python3
"""order-3 again. The gateway and the coordinator are on one machine, which is 15 s slow. The client's and the nodes' clocks are right.
CONTROL=1 has only the coordinator's slow. Needs faketime and minio."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate, restart_at
from relay import Relay
import io, minio, urllib3

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/ep1", b"draft")
restart_at(cluster, ["coordinator-0"] + ["gateway-0"] * (not CONTROL), "-15")
relay = Relay(9001, urlsplit(cluster.s3[0]).port, hold=lambda it: it.startswith(b"DELETE /reels/ep1"))
editor = minio.Minio("127.0.0.1:9001", *cluster.key, secure=False, region="us-east-1",
                     http_client=urllib3.PoolManager(timeout=10, retries=urllib3.Retry(total=5, backoff_factor=0.2, status_forcelist=[500, 502, 503, 504])))
began = time.time()
editor.remove_object("reels", "ep1")
editor.put_object("reels", "ep1", io.BytesIO(b"master"), 6)
relay.held or give_up("nothing was held")
time.sleep(0.2)
print(f"the first try is {time.time() - began:.1f} s late, and gets", relay.release())
verdict([] if value(s3, "/reels/ep1") == b"master" else [f"the master is gone: {value(s3, '/reels/ep1')}"])
