#!/usr/bin/env python3
"""A gateway behind HAProxy is paused, and wakes by fits, as a machine that swaps does: it runs for some milliseconds, and stands for 3.5 s.
MinIO's client has long since sent its writes again, and put masters. CONTROL=1 wakes it at once. Needs minio and HAProxy."""
import os, signal, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, balancer, isolate

isolate()
import io, minio, urllib3
cluster = Cluster("--nodes", "10", "--gateways", "2")
url = balancer(cluster)
# MinIO's own pool, but for the timeout, which is 5 minutes there.
pool = urllib3.PoolManager(timeout=12, maxsize=100, retries=urllib3.Retry(total=5, backoff_factor=0.2, status_forcelist=[500, 502, 503, 504]))
s3 = minio.Minio(urlsplit(url).netloc, access_key=cluster.key[0], secret_key=cluster.key[1], secure=False, region="us-east-1", http_client=pool)
other = cluster.client(1)
other.must("PUT", "/reels")


def edit(key):
    s3.put_object("reels", key, io.BytesIO(b"draft"), 5) if "put" in key else s3.remove_object("reels", key)
    other.must("PUT", "/reels/" + key, b"MASTER")


keys = [f"{kind}-{n}" for kind in ("put", "delete") for n in range(20)]
look = lambda: {key: other("GET", "/reels/" + key).body[:70] for key in keys}
cluster.signal("gateway-0", signal.SIGSTOP)
with ThreadPoolExecutor(len(keys)) as editors:
    list(editors.map(edit, keys))
set(look().values()) == {b"MASTER"} or give_up("wrong before the gateway woke")
pid = cluster.process("gateway-0")["pid"]
for ms in [] if CONTROL else os.environ.get("FITS", "2,4,8").split(","):
    os.kill(pid, signal.SIGCONT)
    time.sleep(int(ms) / 1000)
    os.kill(pid, signal.SIGSTOP)
    time.sleep(3.5)
os.kill(pid, signal.SIGCONT)
time.sleep(6)
verdict([f"{key}: b'MASTER' has become {now!r}" for key, now in look().items() if now != b"MASTER"])
