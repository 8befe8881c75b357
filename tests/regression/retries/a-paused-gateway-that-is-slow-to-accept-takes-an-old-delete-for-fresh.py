#!/usr/bin/env python3
"""A gateway with a limit of 1,024 files is paused. 1,200 silent connections and a presigned delete wait in its queue. The delete is retried elsewhere, a master is put, and the gateway wakes.
CONTROL=1 leaves the silent connections out. Needs boto3 and prlimit."""
import atexit, os, signal, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, verdict
from s3_client import value
from s3_rig import Cluster, boto, isolate
import resource, socket

isolate()
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1", "--gateways", "2")
other, port = cluster.client(1), urlsplit(cluster.s3[0]).port
other.must("PUT", "/reels"), other.must("PUT", "/reels/ep1", b"draft")
cluster.signal("gateway-0", signal.SIGKILL)
time.sleep(1)
gateway = subprocess.Popen(["prlimit", "--nofile=1024:1024", PROGRAM, "gateway", "--config", f"{cluster.dir}/config/gateway-0.toml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(lambda: (gateway.kill(), gateway.wait()))
time.sleep(6)
cluster.client(0).must("HEAD", "/reels/ep1")
link = urlsplit(boto(cluster, cluster.s3[0], signature_version="s3v4").generate_presigned_url("delete_object", {"Bucket": "reels", "Key": "ep1"}))
time.sleep(0.5)
gateway.send_signal(signal.SIGSTOP)
silent = [socket.create_connection(("127.0.0.1", port)) for _ in range(0 if CONTROL else 1200)]
first = socket.create_connection(("127.0.0.1", port), 30)
first.sendall(f"DELETE {link.path}?{link.query} HTTP/1.1\r\nHost: {link.netloc}\r\n\r\n".encode())
time.sleep(10)
other.must("DELETE", "/reels/ep1"), other.must("PUT", "/reels/ep1", b"master")
time.sleep(2)
gateway.send_signal(signal.SIGCONT)
began = time.time()
print("the first try gets", first.recv(12).decode(), f"{time.time() - began:.1f} s after the waking")
verdict([] if value(other, "/reels/ep1") == b"master" else ["the master is gone"])
