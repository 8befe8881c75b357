#!/usr/bin/env python3
"""of-two-slow-puts-that-overlap-the-first-fails-at-every-try.py, with no timing and no SDK. Two puts of one key and size were signed 5 and 6 s ago, and the later comes first.
CONTROL=1 has them come in their order."""
import http.client, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
s3 = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1").client()
s3.must("PUT", "/reels")
time.sleep(1.05 - time.time() % 1)
puts = []
for s3.ahead, body in (-6, b"first"), (-5, b"later"):
    puts.append((*s3.sign("PUT", "/reels/preview"), body))
statuses = []
for target, headers, body in puts if CONTROL else puts[::-1]:
    connection = http.client.HTTPConnection(s3.host, timeout=60)
    connection.request("PUT", target, body, headers)
    statuses.append(connection.getresponse().status)
statuses[0] == 200 or give_up(statuses)
verdict([] if statuses[1] == 200 else [f"the second gets {statuses[1]}"])
