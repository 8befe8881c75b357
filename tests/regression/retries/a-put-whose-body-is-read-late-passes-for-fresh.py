#!/usr/bin/env python3
"""A gateway behind HAProxy is paused. MinIO's client gives its puts up, sends them again through the other, and puts a master.
When the gateway wakes, the coordinator takes 4 s to answer it. CONTROL=1 has the coordinator answer at once. Needs minio and HAProxy."""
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
pool = urllib3.PoolManager(timeout=12, maxsize=10, retries=urllib3.Retry(total=5, backoff_factor=0.2, status_forcelist=[500, 502, 503, 504]))
s3 = minio.Minio(urlsplit(url).netloc, access_key=cluster.key[0], secret_key=cluster.key[1], secure=False, region="us-east-1", http_client=pool)
other = cluster.client(1)
other.must("PUT", "/reels")


def edit(key):
    for body in (b"draft of " + key.encode(), b"MASTER"):
        s3.put_object("reels", key, io.BytesIO(body), len(body))


keys = [f"k{n}" for n in range(6)]
look = lambda: {key: other("GET", "/reels/" + key).body for key in keys}
cluster.signal("gateway-0", signal.SIGSTOP)
with ThreadPoolExecutor(6) as editors:
    list(editors.map(edit, keys))
set(look().values()) == {b"MASTER"} or give_up("wrong before the gateway woke")
CONTROL or cluster.signal("coordinator-0", signal.SIGSTOP)
cluster.signal("gateway-0", signal.SIGCONT)
time.sleep(4)
cluster.signal("coordinator-0", signal.SIGCONT)
time.sleep(6)
verdict([f"{key}: b'MASTER' has become {now!r}" for key, now in look().items() if now != b"MASTER"])
