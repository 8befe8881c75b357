#!/usr/bin/env python3
"""Once the fleet is 80% full, a multipart upload that has begun is refused its next part.

CONTROL=1 doesn't fill the fleet.
"""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10")
cluster.restart_with([f"node-{n}" for n in range(10)], "--capacity", "60MB")
s3 = cluster.client()
s3.must("PUT", "/reels")
upload = s3.must("POST", "/reels/master", query={"uploads": ""}).tag("UploadId")
s3.must("PUT", "/reels/master", os.urandom(5 << 20), {"uploadId": upload, "partNumber": 1})
if not CONTROL:
    for n in range(100):
        if s3("PUT", f"/reels/other-{n}", os.urandom(4_000_000)).status == 503:
            break
        time.sleep(0.4)
    if "full" not in repr(s3("PUT", "/reels/new", b"new")):
        give_up("the fleet did not fill: " + cluster.run("nodes").stdout)
print("fill:", json.loads(cluster.run("status", "--json").stdout).get("fill"))
answer = s3("PUT", "/reels/master", os.urandom(100_000), {"uploadId": upload, "partNumber": 2})
verdict([f"the last part, of 100 KB, of an upload that had begun got {answer}"] if answer.status != 200 else [])
