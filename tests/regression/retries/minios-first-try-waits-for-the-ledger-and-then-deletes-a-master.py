#!/usr/bin/env python3
"""tools-3 again. minio-py's delete is held up, and its retry succeeds. Another editor saves a master, and the first try arrives within 2 s of the retry.
Then it waits for 5 s, since the nodes have stalled. HOW=ledger locks the ledger in their place. CONTROL=1 leaves that stall out. All clocks are right. Needs minio."""
import os, signal, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate
from relay import Relay
import glob, minio, sqlite3, threading, urllib3

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1", "--dead-after", "60s")
s3, port = cluster.client(), urlsplit(cluster.s3[0]).port
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/ep1", b"draft")
other = cluster.client(key=cluster.key_of(cluster.run("token", "create", "other", "--role", "write").stdout.strip()))
relay = Relay(9001, port, hold=lambda it: it.startswith(b"DELETE /reels/ep1"))
editor = minio.Minio("127.0.0.1:9001", *cluster.key, secure=False, region="us-east-1", http_client=urllib3.PoolManager(
    timeout=10, retries=urllib3.Retry(total=5, backoff_factor=0.2, status_forcelist=[500, 502, 503, 504])))
editor.remove_object("reels", "ep1")
deleted = time.time()
other.must("PUT", "/reels/ep1", b"master")
relay.held and value(s3, "/reels/ep1") == b"master" or give_up("the master is not there")
stall = float(os.environ.get("STALL", 5))
if CONTROL:
    pass
elif os.environ.get("HOW") == "ledger":
    path = next(it for it in glob.glob(cluster.dir + "/**", recursive=True) if os.path.isfile(it) and open(it, "rb").read(6) == b"SQLite")
    ledger = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    ledger.execute("BEGIN IMMEDIATE")
    threading.Timer(stall, ledger.close).start()
else:
    tell = lambda number: [cluster.signal(f"node-{n}", number) for n in range(4)]
    tell(signal.SIGSTOP)
    threading.Timer(stall, tell, [signal.SIGCONT]).start()
time.sleep(0.1)
(came := time.time()) - deleted < 1.6 or give_up("the machine is too slow")
print(f"the first try comes {came - deleted:.1f} s after its retry, and gets", relay.release(), f"after {time.time() - came:.1f} s")
time.sleep(2)
found = value(s3, "/reels/ep1")
verdict([] if found == b"master" else [f"the master is gone: {found}"] if getattr(found, "status", 0) == 404 else give_up(found))
