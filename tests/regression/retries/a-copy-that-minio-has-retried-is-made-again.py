#!/usr/bin/env python3
"""An editor publishes with MinIO's Python SDK: put "upload", copy it to "final", and put the next draft to "upload". The link from
HAProxy to one gateway drops every packet for 13 s. The SDK sends its copy again, as it was signed, and succeeds. Then the kernel
delivers the first try. CONTROL=1 leaves the cut out. Needs minio, HAProxy and nft."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, balancer, cut, isolate, mend

isolate()
import io, minio, minio.commonconfig, urllib3
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10", "--gateways", "2")
url, s3, editors = balancer(cluster), cluster.client(1), range(8)
s3.must("PUT", "/reels")
reached, go = __import__("threading").Barrier(len(editors) + 1), __import__("threading").Event()


class Pool(urllib3.PoolManager):
    """The cut is to begin between the SDK's HEAD of the source and its copy."""
    def urlopen(self, method, url, **more):
        if any(name.lower() == "x-amz-copy-source" for name in more["headers"]):
            reached.wait(), go.wait()
        return super().urlopen(method, url, **more)


# The SDK's defaults, but for its timeout of five minutes.
pool = Pool(timeout=12, maxsize=10, retries=urllib3.Retry(total=5, backoff_factor=0.2, status_forcelist=[500, 502, 503, 504]))
mc = minio.Minio(urlsplit(url).netloc, access_key=cluster.key[0], secret_key=cluster.key[1], secure=False, region="us-east-1", http_client=pool)


def publish(n):
    mc.put_object("reels", f"upload-{n}", io.BytesIO(b"MASTER"), 6)
    mc.copy_object("reels", f"final-{n}", minio.commonconfig.CopySource("reels", f"upload-{n}"))
    s3.must("PUT", f"/reels/upload-{n}", b"the next draft")


with ThreadPoolExecutor(len(editors)) as threads:
    # So that there are connections which are being kept alive.
    list(threads.map(lambda n: mc.put_object("reels", f"warm-{n}", io.BytesIO(b""), 0), range(80)))
    jobs = [threads.submit(publish, n) for n in editors]
    reached.wait(30)
    CONTROL or cut(cluster)
    go.set()
    [job.result() for job in jobs]
all(value(s3, f"/reels/final-{n}") == b"MASTER" for n in editors) or give_up("wrong before the cut ended")
mend()
time.sleep(3 if CONTROL else 20)
verdict([f"final-{n}: b'MASTER' has become {now!r}" for n in editors if (now := value(s3, f"/reels/final-{n}")) != b"MASTER"])
