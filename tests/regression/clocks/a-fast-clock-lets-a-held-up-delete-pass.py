#!/usr/bin/env python3
"""One client whose clock is 30 s ahead, with x-amz-date and no invocation ID. A delete is held up on its way, is tried again
and succeeds, and the client puts a master. Then the first try arrives, 12 s late. CONTROL=1 has the clock right."""
import http.client, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, verdict
from s3_rig import Cluster, isolate

isolate()
s3 = Cluster("--nodes", "10").client()
s3.ahead = 0 if CONTROL else 30
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/ep1", b"draft")
held = s3.sign("DELETE", "/reels/ep1")  # What a cut link or a proxy keeps.
time.sleep(9)
s3.must("DELETE", "/reels/ep1")
s3.must("PUT", "/reels/ep1", b"master")
time.sleep(3)
late = http.client.HTTPConnection(s3.host, timeout=30)
late.request("DELETE", held[0], None, held[1])
print("the delete's first try:", late.getresponse().status)
now = s3("GET", "/reels/ep1")
verdict([] if now.body == b"master" else [f"the confirmed master is gone: {now}"])
