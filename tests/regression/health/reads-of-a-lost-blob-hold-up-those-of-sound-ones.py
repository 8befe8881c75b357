#!/usr/bin/env python3
"""200 clients ask for a blob that is lost, and then one for a sound blob. CONTROL=1 has them ask for the sound one."""
import os
import shutil
import signal
import socket
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, say, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1", "--dead-after", "30s")
s3, wiped = cluster.client(), ["node-0", "node-1", "node-2"]
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/lost", os.urandom(1 << 20))
for name in wiped:
    cluster.signal(name, signal.SIGKILL)
time.sleep(1)
for name in wiped:
    shutil.rmtree(cluster.process(name)["data_dir"])
    os.mkdir(cluster.process(name)["data_dir"])
cluster.start(*wiped)
time.sleep(5)
s3.must("PUT", "/reels/sound", b"master")
if s3("GET", "/reels/lost").status != 503:
    give_up("the blob is not lost")

links = [socket.create_connection(tuple(s3.host.split(":"))) for _ in range(200)]
for link in links:
    link.sendall(s3.message("GET", "/reels/sound" if CONTROL else "/reels/lost", b""))
time.sleep(0.5)
began = time.monotonic()
answer, took = s3("GET", "/reels/sound"), time.monotonic() - began
say(f"the sound blob got {answer} after {took:.2f} s")
verdict([] if answer.body == b"master" and took < 1.5 else ["it waited for the others to give up"])
