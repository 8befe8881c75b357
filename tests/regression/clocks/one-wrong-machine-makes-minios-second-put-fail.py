#!/usr/bin/env python3
"""A machine with a coordinator and one of two gateways is 30 s fast. minio-py, with a right clock, saves one key twice in a second: through the other gateway, and then through that one.
CONTROL=1 leaves the clock right, and CONTROL=2 makes only the gateway's fast. Needs minio and faketime."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate, restart_at
import io, minio

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1", "--gateways", "2")
restart_at(cluster, ["gateway-0"] + ["coordinator-0"] * (os.environ.get("CONTROL") != "2"), "+0" if CONTROL else "+30")
time.sleep(4)
cluster.client().must("PUT", "/reels"), cluster.client(1).must("PUT", "/reels/other", b"")
editors = [minio.Minio(urlsplit(it).netloc, *cluster.key, secure=False, region="us-east-1") for it in cluster.s3[::-1]]
for _ in range(8):
    time.sleep(1.02 - time.time() % 1)
    second = int(time.time())
    editors[0].put_object("reels", "progress.json", io.BytesIO(b"10%"), 3)
    if int(time.time() + 0.05) == second:
        try:
            editors[1].put_object("reels", "progress.json", io.BytesIO(b"20%"), 3)
        except Exception as error:
            verdict([f"the second put has failed after {time.time() - second:.1f} s: {str(error)[-70:]}"])
        verdict([])
give_up("the machine is too slow")
