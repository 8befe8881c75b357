#!/usr/bin/env python3
"""As a-proxys-copy-of-a-change-of-metadata-fails-all-its-tries.py, but it sends the SDK's and the proxy's requests itself. CONTROL=1 leaves the proxy's copy out."""
import http.client, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
s3 = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1").client()
s3.must("PUT", "/reels")
etag, statuses = s3.must("PUT", "/reels/ep1", b"draft").headers["etag"], []
target, headers = s3.sign("DELETE", "/reels/ep1", headers={"if-match": etag, "amz-sdk-invocation-id": "call"})
for number in [1, 2] if CONTROL else [1, 1, 2]:
    connection = http.client.HTTPConnection(s3.host, timeout=60)
    connection.request("DELETE", target, None, headers | {"amz-sdk-request": f"attempt={number}"})
    statuses.append(connection.getresponse().status)
statuses[0] == 204 or give_up(statuses)
verdict([] if statuses[-1] == 204 else [f"the call has taken effect, and its tries get {statuses}"])
