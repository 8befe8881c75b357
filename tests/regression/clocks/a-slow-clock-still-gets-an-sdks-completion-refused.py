#!/usr/bin/env python3
"""boto3, on a machine whose clock is two minutes slow, replaces a key that another has just written. A put works, and an upload in
parts doesn't. CONTROL=1 has the clock right. Needs boto3."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, verdict
from s3_rig import Cluster, boto, isolate

isolate()
os.environ["BOTO_DISABLE_CRT"] = "true"  # So that the clock below is the one that signs.
import botocore.auth, datetime, io
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
other, slow, wrong = cluster.client(), boto(cluster, cluster.s3[0]), []
right = botocore.auth.get_current_datetime
botocore.auth.get_current_datetime = lambda *a, **k: right(*a, **k) - datetime.timedelta(seconds=0 if CONTROL else 120)
other.must("PUT", "/reels")
for size in (100, 9_000_000):
    other.must("PUT", f"/reels/{size}", b"draft")
    time.sleep(2)
    try:
        slow.upload_fileobj(io.BytesIO(os.urandom(size)), "reels", str(size))
        print(size, "bytes are saved")
    except Exception as refusal:
        wrong.append(f"{size} bytes: {refusal}")
verdict(wrong)
