#!/usr/bin/env python3
"""A client's pool has a connection that it has not used yet. The gateway is paused for 2.5 s. Long after, the client puts a key twice, the second time
on that connection. CONTROL=1 has no pause."""
import http.client, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, verdict
from s3_rig import Cluster, isolate
isolate()
c = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1"); s3=c.client()
s3.must("PUT","/reels")
spare=http.client.HTTPConnection(s3.host); spare.connect()
time.sleep(0.5)
if not CONTROL:
    c.signal("gateway-0", signal.SIGSTOP), time.sleep(2.5), c.signal("gateway-0", signal.SIGCONT)
time.sleep(5)
s3.must("PUT", "/reels/a", b"draft")
time.sleep(2)
target, headers = s3.sign("PUT", "/reels/a")
spare.request("PUT", target, b"master", headers)
status = spare.getresponse().status
verdict([] if status == 200 else [f"a fresh put gets {status}"])
