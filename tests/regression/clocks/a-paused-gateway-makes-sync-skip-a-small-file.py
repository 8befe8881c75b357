#!/usr/bin/env python3
"""`aws s3 sync` sends a small file to a gateway that is paused for 6 s. The file is changed meanwhile, and keeps its size. CONTROL=1 takes a file of 1 MB. Needs the AWS CLI."""
import os, signal, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels")
os.mkdir(src := cluster.work + "/src")
old, new = [os.urandom(1_000_000 if CONTROL else 20_000) for _ in range(2)]
open(src + "/ep1.edl", "wb").write(old)
from relay import Relay
def pause(data):
    data.startswith(b"PUT /reels/ep1") and not paused and (cluster.signal("gateway-0", signal.SIGSTOP), paused.append(1))
paused = []
Relay(9001, urlsplit(cluster.s3[0]).port, hold=pause)  # It only times the pause, and holds nothing.
sync = lambda: subprocess.Popen(["aws", "--endpoint-url", "http://127.0.0.1:9001", "s3", "sync", "--no-progress", src, "s3://reels"], env=cluster.env(), stdout=subprocess.DEVNULL)
first = sync()
while not paused:
    time.sleep(0.05)
time.sleep(3)
open(cluster.work + "/new", "wb").write(new)
os.rename(cluster.work + "/new", src + "/ep1.edl")
time.sleep(3)
cluster.signal("gateway-0", signal.SIGCONT)
(first.wait() or sync().wait()) and give_up("a run has failed")
verdict([] if value(s3, "/reels/ep1.edl") == new else ["both runs have exited with 0, and the archive has the old version"])
