#!/usr/bin/env python3
"""tools-12's case, with a second pause 3.4 s after the first waking, while the delete is still in the gateway's queue. The gateway has a limit of 1,024 files.
CONTROL=1 leaves the second pause out. Needs boto3 and prlimit."""
import atexit, os, signal, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, verdict
from s3_client import value
from s3_rig import Cluster, boto, isolate
import resource, select, socket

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
silent = [socket.create_connection(("127.0.0.1", port)) for _ in range(1200)]
first = socket.create_connection(("127.0.0.1", port), 30)
first.sendall(f"DELETE {link.path}?{link.query} HTTP/1.1\r\nHost: {link.netloc}\r\n\r\n".encode())
time.sleep(10)
other.must("DELETE", "/reels/ep1"), other.must("PUT", "/reels/ep1", b"master")
time.sleep(2)
gateway.send_signal(signal.SIGCONT)
began = time.time()
watch = select.poll()
watch.register(first, select.POLLIN)
watch.poll(3400) and give_up("it was answered too soon")
if not CONTROL:
    gateway.send_signal(signal.SIGSTOP), time.sleep(2.3), gateway.send_signal(signal.SIGCONT)
print("the first try gets", first.recv(12).decode(), f"{time.time() - began:.1f} s after the first waking")
verdict([] if value(other, "/reels/ep1") == b"master" else ["the master is gone"])
