#!/usr/bin/env python3
"""tools-3 for a put. The first try's head arrives at once, and a slow hop passes its body on bit by bit. After 10 s minio-py retries with the same
signature, and is confirmed. A master is saved. Then the first try's last bytes arrive. All clocks are right. CONTROL=1 holds its head back too. Needs minio."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate
from relay import Relay
import io, minio, socket, threading, urllib3

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, port = cluster.client(), urlsplit(cluster.s3[0]).port
s3.must("PUT", "/reels")
relay = Relay(9001, port, hold=lambda it: it.startswith(b"PUT /reels/ep1"))
editor = minio.Minio("127.0.0.1:9001", *cluster.key, secure=False, region="us-east-1",
                     http_client=urllib3.PoolManager(timeout=10, retries=urllib3.Retry(total=5, backoff_factor=0.2, status_forcelist=[500, 502, 503, 504])))
late, sent, done = socket.create_connection(("127.0.0.1", port), 60), 0, threading.Event()
def trickle():
    global sent
    while not done.wait(0.5):
        if not CONTROL and relay.held:
            end = max(sent, relay.held.index(b"\r\n\r\n")) + 1000
            late.sendall(relay.held[sent:end])
            sent = end
(hop := threading.Thread(target=trickle)).start()
began = time.time()
editor.put_object("reels", "ep1", io.BytesIO(b"draft" * 5000), 25000)
retried = time.time()
editor.put_object("reels", "ep1", io.BytesIO(b"master"), 6)
done.set(), hop.join()
time.time() - retried < 1.5 or give_up("the machine is too slow")
late.sendall(relay.held[sent:])
print(f"the first try is {time.time() - began:.1f} s late, and gets", late.recv(12).decode())
verdict([] if value(s3, "/reels/ep1") == b"master" else [f"the master is gone: {str(value(s3, '/reels/ep1'))[:20]}"])
