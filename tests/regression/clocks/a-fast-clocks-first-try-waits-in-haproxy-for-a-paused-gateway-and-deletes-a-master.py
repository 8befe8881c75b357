#!/usr/bin/env python3
"""A gateway is paused for 7 s behind HAProxy with a `maxconn`, so a delete waits in HAProxy's queue. Its client's clock is 7 s fast. After 6 s it is retried through the other gateway with its signature,
as MinIO's SDKs do, and another token saves a master. HOW=alone has no retry, and the master is saved at 2 s. HOW=machine is that with a right client, and the gateway and the coordinator 7 s slow (needs faketime).
CONTROL=1 leaves the clocks right. It signs its own requests. Needs HAProxy."""
import atexit, http.client, os, shutil, signal, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import S3, value
from s3_rig import Cluster, isolate, restart_at

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1", "--gateways", "2")
how = os.environ.get("HOW")
tell = lambda number: cluster.signal("gateway-0", number)
if how == "machine":
    tell = restart_at(cluster, ["gateway-0", "coordinator-0"], "+0" if CONTROL else "-7")[0].send_signal
    time.sleep(3)
open(cluster.work + "/haproxy.cfg", "w").write(f"""global
    maxconn 100
    nbthread 1
listen s3
    mode http
    bind 127.0.0.1:9001
    timeout connect 5s
    timeout queue 60s
    timeout client 10m
    timeout server 10m
    option http-server-close
    server g {urlsplit(cluster.s3[0]).netloc} maxconn 1
""")
proxy = subprocess.Popen([shutil.which("haproxy") or give_up("no HAProxy"), "-db", "-f", cluster.work + "/haproxy.cfg"], stderr=subprocess.DEVNULL)
atexit.register(lambda: (proxy.kill(), proxy.wait()))
other = cluster.client(1, cluster.key_of(cluster.run("token", "create", "other", "--role", "write").stdout.strip()))
cluster.client(1).must("PUT", "/reels"), other.must("PUT", "/reels/ep1", b"draft")
editor = S3("http://127.0.0.1:9001", cluster.key)
time.sleep(2), editor.must("HEAD", "/reels/ep1")


def send(host, method, request):
    connection = http.client.HTTPConnection(host, timeout=60)
    connection.request(method, request[0], None, request[1])
    return connection


tell(signal.SIGSTOP)
began = time.time()
ahead = [send(editor.host, "PUT", editor.sign("PUT", f"/reels/another{n}")) for n in range(4)]
time.sleep(0.2)
editor.ahead = 0 if CONTROL or how == "machine" else 7
first = send(editor.host, "DELETE", delete := editor.sign("DELETE", "/reels/ep1"))
is_alone = how in ("alone", "machine")
time.sleep(2 if is_alone else 6)
is_alone or send(other.host, "DELETE", delete).getresponse().status == 204 or give_up("the retry has failed")
other.must("PUT", "/reels/ep1", b"master")
time.sleep(max(0, began + 7 - time.time()))
tell(signal.SIGCONT)
print("the first try gets", first.getresponse().status, f"after {time.time() - began:.1f} s")
found = value(other, "/reels/ep1")
verdict([] if found == b"master" else [f"the master is gone: {found}"])
