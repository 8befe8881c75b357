#!/usr/bin/env python3
"""Two calls with one invocation ID (keys-1's forked jobs) copy one source to one target, with different metadata. The first has needed a second try. It signs its own requests.
CONTROL=1 gives the second call another ID."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/upload", b"master")
def copy(id, attempt, state):
    return s3("PUT", "/reels/ep1", headers={"amz-sdk-invocation-id": id, "amz-sdk-request": f"attempt={attempt}", "x-amz-copy-source": "reels/upload",
                                           "x-amz-metadata-directive": "REPLACE", "x-amz-meta-state": state})
copy("one", 2, "draft").status == 200 or give_up("the first copy has failed")
time.sleep(3)
answer = copy("two" if CONTROL else "one", 1, "approved")
state = s3.must("HEAD", "/reels/ep1").headers["x-amz-meta-state"]
verdict([] if state == "approved" or answer.status == 503 and not CONTROL else [f"the second copy has got 200, and the object's metadata says {state}"])
