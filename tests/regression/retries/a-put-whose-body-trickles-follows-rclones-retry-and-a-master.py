#!/usr/bin/env python3
"""The link to a gateway is so bad that a put of rclone's trickles out of the buffers on the way. rclone gives that try up after 10 s, and its retry
succeeds. A second run saves the master. Then the link mends, and the first try ends. CONTROL=1 holds its head back too. Needs rclone."""
import os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate
from relay import Relay

isolate()
import socket
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, file, port = cluster.client(), cluster.work + "/ep1", urlsplit(cluster.s3[0]).port
s3.must("PUT", "/reels")
relay = Relay(9001, port, hold=lambda it: it.startswith(b"PUT /reels/ep1"))
def rclone(data):
    open(file, "wb").write(data + os.urandom(100_000))
    return subprocess.Popen([os.environ.get("RCLONE", "rclone"), "-q", "copyto", "--timeout", "10s", "--s3-provider", "Other", "--s3-env-auth", "--s3-no-check-bucket",
                             "--s3-endpoint", "http://127.0.0.1:9001", file, ":s3:reels/ep1"], env=cluster.env())
far, sent = None, 0
for cut in b"draft ", b"MASTER":
    run = rclone(cut)
    while run.poll() is None:
        if relay.held and not CONTROL:
            far = far or socket.create_connection(("127.0.0.1", port), 60)
            more = relay.held[sent:sent + (200 if sent else 2000)]
            far.sendall(more)
            sent += len(more)
        time.sleep(0.5)
    run.returncode == 0 and value(s3, "/reels/ep1")[:6] == cut or give_up("rclone failed")
far = far or socket.create_connection(("127.0.0.1", port), 60)
far.sendall(relay.held[sent:])
while (answer := far.recv(1 << 16)[:12]).endswith(b"100"):
    pass
print("the first try gets", answer.decode())
verdict([] if (now := value(s3, "/reels/ep1"))[:6] == b"MASTER" else [f"rclone has exited with 0 twice, and the key has {now[:6]}"])
