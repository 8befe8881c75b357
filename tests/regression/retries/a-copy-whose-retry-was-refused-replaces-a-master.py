#!/usr/bin/env python3
"""MinIO's SDK copies `upload` to `final`. Its first try is held up. Its retry, 10 s later, gets NoSuchKey, since `upload` has been deleted meanwhile. The editor puts the
master to `final`, and the next draft to `upload`. Then the first try arrives. CONTROL=1 leaves the source there, so the retry succeeds. Needs minio."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate
from relay import Relay

isolate()
import minio, minio.commonconfig, urllib3
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3 = cluster.client()
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/upload", b"old")
relay = Relay(9001, urlsplit(cluster.s3[0]).port, hold=lambda it: it.startswith(b"PUT /reels/final"))
editor = minio.Minio("127.0.0.1:9001", access_key=cluster.key[0], secret_key=cluster.key[1], secure=False, region="us-east-1",
                     http_client=urllib3.PoolManager(timeout=10, retries=urllib3.Retry(3)))
if not CONTROL:  # It looks at the source first. Somebody moves that away just afterwards.
    relay.hold = lambda it: it.startswith(b"PUT /reels/final") and s3.must("DELETE", "/reels/upload")
try:
    editor.copy_object("reels", "final", minio.commonconfig.CopySource("reels", "upload"))
except minio.S3Error as refusal:
    print("the call ends with", refusal.code)
relay.held or give_up("nothing was held")
s3.must("PUT", "/reels/final", b"MASTER"), s3.must("PUT", "/reels/upload", b"draft")
time.sleep(4)
print("the first try gets", relay.release())
verdict([] if (now := value(s3, "/reels/final")) == b"MASTER" else [f"the master is gone, and the key has {now}"])
