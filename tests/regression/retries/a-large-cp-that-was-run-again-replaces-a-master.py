#!/usr/bin/env python3
"""The completion of `aws s3 cp` of 9 MB is held up before a gateway. The job is stopped after 10 s (SIGTERM) and run again, with the same token, key and
bytes. A master is copied in. Then the first completion arrives. CONTROL=1 has a file of 9 KB, which is one put. Needs the AWS CLI."""
import os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate
from relay import Relay

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, draft = cluster.client(), cluster.work + "/draft"
s3.must("PUT", "/reels")
open(draft, "wb").write(b"draft " + os.urandom(9_000 if CONTROL else 9_000_000))
relay = Relay(9001, urlsplit(cluster.s3[0]).port, hold=lambda it: it.startswith(b"PUT /reels/ep1 " if CONTROL else b"POST /reels/ep1?uploadId"))
copy = ["s3", "cp", "--quiet", draft, "s3://reels/ep1"]
first = subprocess.Popen(["aws", "--endpoint-url", "http://127.0.0.1:9001", *copy], env=cluster.env())
while not relay.held:
    first.poll() is None or give_up("nothing was held")
    time.sleep(0.1)
time.sleep(10), first.terminate(), first.wait()
subprocess.run(["aws", *copy], env=cluster.env(), check=True)
subprocess.run(["aws", "s3", "cp", "-", "s3://reels/ep1"], input=b"MASTER", env=cluster.env(), check=True)
time.sleep(2)
print("the first request gets", relay.release())
time.sleep(3)
verdict([] if (now := value(s3, "/reels/ep1")) == b"MASTER" else [f"the master is gone, and the key has {now[:6]}"])
