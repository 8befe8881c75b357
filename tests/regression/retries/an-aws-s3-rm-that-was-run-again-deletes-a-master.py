#!/usr/bin/env python3
"""keys-2 again, with the AWS CLI. `aws s3 rm` is held up before a gateway. Its editor interrupts it after 10 s, runs it again, and
copies a master in. Then the first request arrives. CONTROL=1 takes its invocation ID away, which is not signed."""
import os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
import re, socket
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, holder = cluster.client(), socket.create_server(("127.0.0.1", 9001))
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/ep1", b"draft")
first = subprocess.Popen(["aws", "--endpoint-url", "http://127.0.0.1:9001", "s3", "rm", "s3://reels/ep1"], env=cluster.env())
link = holder.accept()[0]
held = link.recv(1 << 16)  # What a cut link or a proxy keeps.
time.sleep(10), first.kill(), first.wait()
subprocess.run(["aws", "s3", "rm", "s3://reels/ep1"], env=cluster.env(), check=True)
subprocess.run(["aws", "s3", "cp", "-", "s3://reels/ep1"], input=b"MASTER", env=cluster.env(), check=True)
late = socket.create_connection(("127.0.0.1", urlsplit(cluster.s3[0]).port))
late.sendall(re.sub(rb"amz-sdk-invocation-id: .*\n", b"", held) if CONTROL else held)
print("the first request gets", late.recv(12).decode())
verdict([] if (now := value(s3, "/reels/ep1")) == b"MASTER" else [f"the master is gone: {now}"])
