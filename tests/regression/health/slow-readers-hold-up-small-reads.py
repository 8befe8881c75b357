#!/usr/bin/env python3
"""40 clients each read a master at a steady 1.5 MB/s, and another reads a small blob. CONTROL=1 has only two of them."""
import os
import socket
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, say, verdict
from s3_rig import Cluster, isolate

isolate()
# As on a real link, and unlike on loopback, the gateway's sockets take a little at a time.
Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 65536 131072")
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, refused = cluster.client(), []
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/master", os.urandom(64 << 20))
s3.must("PUT", "/reels/small", b"a note")


def read_slowly():
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    host, port = s3.host.split(":")
    link.connect((host, int(port)))
    link.sendall(s3.message("GET", "/reels/master", b""))
    if b" 200 " not in link.recv(20):
        refused.append(link)
    while link.recv(150_000, socket.MSG_WAITALL):
        time.sleep(0.1)


for _ in range(2 if CONTROL else 40):
    threading.Thread(target=read_slowly, daemon=True).start()
    time.sleep(0.02)
time.sleep(6)
waits = []
for _ in range(20):
    began = time.monotonic()
    if s3("GET", "/reels/small").body != b"a note":
        give_up("the small read failed")
    waits.append(time.monotonic() - began)
    time.sleep(0.5)
say(f"{len(refused)} readers were refused, and small reads took", " ".join(f"{it:.2f}" for it in waits))
verdict([] if max(waits) < 3 else ["they waited for the slow readers"])
