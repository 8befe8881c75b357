#!/usr/bin/env python3
"""boto3's first try of a delete is held up. Its machine's clock, which was a minute fast, is put right. The retry succeeds, a master is saved, and the first
try arrives. CONTROL=1 leaves the clock fast. Needs boto3."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, verdict
from s3_client import value
from s3_rig import Cluster, boto, isolate
from relay import Relay

isolate()
os.environ["BOTO_DISABLE_CRT"] = "true"  # So that the clock below is the one that signs.
import botocore.auth, datetime
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, right = cluster.client(), botocore.auth.get_current_datetime
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/ep1", b"draft")
relay = Relay(9001, urlsplit(cluster.s3[0]).port, hold=lambda it: it.startswith(b"DELETE"))
botocore.auth.get_current_datetime = lambda *a, **k: right(*a, **k) + datetime.timedelta(seconds=60 * (CONTROL or not relay.held))
boto(cluster, "http://127.0.0.1:9001", read_timeout=10).delete_object(Bucket="reels", Key="ep1")
s3.must("PUT", "/reels/ep1", b"MASTER")
time.sleep(3)
print("the first try gets", relay.release())
verdict([] if (now := value(s3, "/reels/ep1")) == b"MASTER" else [f"the master is gone: {now}"])
