#!/usr/bin/env python3
"""Two clones of a machine draw the same invocation ID, as in keys-1. The first's copy has needed a second try. The source is replaced. The other clone, whose
clock is 30 s slower, makes the same copy: 503, 503, and 200, with nothing done. CONTROL=1 has its clock right."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3 = cluster.client()
copy = lambda n: s3("PUT", "/reels/final", headers={"x-amz-copy-source": "reels/upload", "amz-sdk-invocation-id": "same", "amz-sdk-request": f"attempt={n}"}).status
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/upload", b"draft")
copy(2) == 200 or give_up("the first copy failed")
s3.must("PUT", "/reels/upload", b"MASTER")
time.sleep(3)
s3.ahead = 0 if CONTROL else -30
for n in 1, 2, 3:
    print("try", n, "gets", status := copy(n))
    if status == 200:
        break
    time.sleep(1)
verdict([f"the copy has succeeded, and its target has {now}"] if status == 200 and (now := value(s3, "/reels/final")) != b"MASTER" else [])
