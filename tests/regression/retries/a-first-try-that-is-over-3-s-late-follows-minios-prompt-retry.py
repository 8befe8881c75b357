#!/usr/bin/env python3
"""Right clocks. minio-py's delete is held up, and it retries after 1.6 s, with the same signature. Another token saves a master. The first try comes 3.2 s after it was sent.
CONTROL=1 has the retry come after 2.6 s, and the first try as long after that as before. Needs minio."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate
from relay import Relay
import minio, urllib3

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, port = cluster.client(), urlsplit(cluster.s3[0]).port
s3.must("PUT", "/reels")
other = cluster.client(key=cluster.key_of(cluster.run("token", "create", "other", "--role", "write").stdout.strip()))
timeout = 2.6 if CONTROL else 1.6
for nth in range(6):
    path = f"/reels/ep{nth}"
    s3.must("PUT", path, b"draft")
    relay = Relay(9001 + nth, port, hold=lambda it: it.startswith(b"DELETE"))
    editor = minio.Minio(f"127.0.0.1:{9001 + nth}", *cluster.key, secure=False, region="us-east-1", http_client=urllib3.PoolManager(timeout=timeout, retries=urllib3.Retry(total=5, backoff_factor=0.2)))
    time.sleep(1.01 - time.time() % 1)
    sent = time.time()
    editor.remove_object("reels", f"ep{nth}")
    if time.time() - sent > timeout + 0.3:
        continue
    other.must("PUT", path, b"master")
    relay.held and value(s3, path) == b"master" or give_up("the master is not there")
    if (wait := sent + timeout + 1.6 - time.time()) < 0:
        continue
    time.sleep(wait)
    print(f"the first try comes {time.time() - sent:.1f} s late, and gets", relay.release())
    found = value(s3, path)
    verdict([] if found == b"master" else [f"the master is gone: {found}"])
give_up("the machine is too slow")
