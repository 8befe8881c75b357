#!/usr/bin/env python3
"""tools-3 again. One minio-py editor deletes a draft while another saves the master. A stall holds both first tries, and both retry after 10 s
with the signatures that they had. The delete is confirmed, then the master, and then the delete's first try arrives. All clocks are right.
CONTROL=1 begins the master's call a second later. HOW=slow holds only the delete: the master is saved afterwards, by a clock that is 10 s slow.
Needs minio."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate
from relay import Relay
import io, minio, threading, urllib3

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, port = cluster.client(), urlsplit(cluster.s3[0]).port
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/ep1", b"draft")
other = cluster.key_of(cluster.run("token", "create", "other", "--role", "write").stdout.strip())
relay = Relay(9001, port, hold=lambda it: it.startswith(b"DELETE /reels/ep1"))
Relay(9002, port, hold=lambda it: it.startswith(b"PUT /reels/ep1"))
def editor(port, key, timeout):
    return minio.Minio(f"127.0.0.1:{port}", *key, secure=False, region="us-east-1", http_client=urllib3.PoolManager(
        timeout=timeout, retries=urllib3.Retry(total=5, backoff_factor=0.2, status_forcelist=[500, 502, 503, 504])))
def save():
    time.sleep(1 if CONTROL else 0)
    editor(9002, other, 9.5 if CONTROL else 10.5).put_object("reels", "ep1", io.BytesIO(b"master"), 6)
time.sleep(3.05 - time.time() % 1)
began, is_slow = time.time(), os.environ.get("HOW") == "slow"
is_slow or (saving := threading.Thread(target=save)).start()
editor(9001, cluster.key, 10).remove_object("reels", "ep1")
deleted = time.time()
if is_slow:
    slow = cluster.client(key=other)
    slow.ahead = 0 if CONTROL else -10
    slow.must("PUT", "/reels/ep1", b"master")
else:
    saving.join()
relay.held and value(s3, "/reels/ep1") == b"master" or give_up("the master is not there")
time.time() - deleted < 1.8 or give_up("the machine is too slow")
print(f"the first try is {time.time() - began:.1f} s late, and gets", relay.release())
verdict([] if value(s3, "/reels/ep1") == b"master" else [f"the master is gone: {value(s3, '/reels/ep1')}"])
