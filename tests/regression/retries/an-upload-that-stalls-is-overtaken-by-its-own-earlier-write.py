#!/usr/bin/env python3
"""A key's only writer deletes it, and at once uploads it anew. The upload stalls for 9 s after its first bytes, and goes on.
Twelve keys, each with its own writer. CONTROL=1 waits for 2 s between the delete and the upload."""
import http.client, os, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, verdict
from s3_rig import Cluster, isolate

isolate()
s3 = Cluster("--nodes", "10").client()
s3.must("PUT", "/reels")
links = []
for key in (f"/reels/{n}" for n in range(12)):
    s3.must("PUT", key, b"draft")
    s3.must("DELETE", key)
    time.sleep(2 if CONTROL else 0)
    target, headers = s3.sign("PUT", key)
    links.append(http.client.HTTPConnection(s3.host, timeout=30))
    links[-1].request("PUT", target, b"mas", {**headers, "content-length": "6"})
    threading.Timer(9, links[-1].send, [b"ter"]).start()
statuses = [link.getresponse().status for link in links]
verdict([] if set(statuses) == {200} else [f"nothing was edited after these uploads began, and they got {statuses}"])
