#!/usr/bin/env python3
"""Two jobs with one token delete a draft, a second apart. A stall holds both first tries, and both retry with the signatures that they had, as MinIO's SDKs do.
Both succeed, another editor saves a master, and the first job's first try arrives. It signs its own requests. CONTROL=1 leaves the second job out."""
import http.client, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/ep1", b"draft")
other = cluster.client(key=cluster.key_of(cluster.run("token", "create", "other", "--role", "write").stdout.strip()))


def send(signed):
    connection = http.client.HTTPConnection(s3.host, timeout=30)
    connection.request("DELETE", signed[0], None, signed[1])
    return connection.getresponse().status


time.sleep(1.05 - time.time() % 1)
first, _, second = s3.sign("DELETE", "/reels/ep1"), time.sleep(1), s3.sign("DELETE", "/reels/ep1")
time.sleep(9)
began = time.time()
all(send(it) == 204 for it in [first, second][:1 if CONTROL else 2]) or give_up("a retry was refused")
other.must("PUT", "/reels/ep1", b"master")
time.time() - began < 0.9 or give_up("the machine is too slow")
print("the first try gets", send(first))
verdict([] if value(s3, "/reels/ep1") == b"master" else ["the master is gone"])
