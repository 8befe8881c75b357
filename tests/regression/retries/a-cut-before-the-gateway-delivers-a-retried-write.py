#!/usr/bin/env python3
"""The link from HAProxy to one gateway drops every packet for 15 s. Clients give their writes up, send them again through the other
gateway, and write something newer. Then the kernel delivers the first tries. CONTROL=1 leaves the cut out. Needs boto3, minio, HAProxy and nft."""
import os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, balancer, boto, isolate

isolate()
import io, minio, urllib3
cluster = Cluster("--nodes", "10", "--gateways", "2")
url = balancer(cluster)
# Each has its defaults, but for the timeout.
pool = urllib3.PoolManager(timeout=12, maxsize=20, retries=urllib3.Retry(total=5, backoff_factor=0.2, status_forcelist=[500, 502, 503, 504]))
mc = minio.Minio(urlsplit(url).netloc, access_key=cluster.key[0], secret_key=cluster.key[1], secure=False, region="us-east-1", http_client=pool)
s3, other = boto(cluster, url, read_timeout=12, max_pool_connections=20), cluster.client(1)
other.must("PUT", "/reels")


def edit(job):
    kind, key = job
    at = dict(Bucket="reels", Key=key)
    if kind == "boto3 UploadPart":
        at["UploadId"] = uploads[key]
        s3.upload_part(PartNumber=1, Body=b"draft", **at)
        tag = s3.upload_part(PartNumber=1, Body=b"MASTER", **at)["ETag"]
        return lambda: b"MASTER" if s3.list_parts(**at)["Parts"][0]["ETag"] == tag else b"draft"
    {"minio put": lambda: mc.put_object("reels", key, io.BytesIO(b"draft"), 5), "minio delete": lambda: mc.remove_object("reels", key),
     "boto3 put": lambda: s3.put_object(Body=b"draft", **at), "boto3 delete": lambda: s3.delete_object(**at)}[kind]()
    other.must("PUT", "/reels/" + key, b"MASTER")
    return lambda: (lambda got: got.body if got.status == 200 else got)(other("GET", "/reels/" + key))


kinds = ["minio put", "minio delete", "boto3 put", "boto3 delete", "boto3 UploadPart"]
jobs = [(kind, f"{kind.replace(' ', '-')}-{n}") for kind in kinds for n in range(4)]
uploads = {key: s3.create_multipart_upload(Bucket="reels", Key=key)["UploadId"] for kind, key in jobs if "Part" in kind}
# So that there are connections which are being kept alive.
with ThreadPoolExecutor(20) as editors:
    list(editors.map(lambda n: [mc.put_object("reels", f"warm-{n}", io.BytesIO(b""), 0), s3.put_object(Bucket="reels", Key=f"warm-{n}")], range(80)))
CONTROL or subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet cut {{ chain in {{ type filter hook input priority 0;
    tcp dport {urlsplit(cluster.s3[0]).port} drop; tcp dport {urlsplit(cluster.gateways[0]).port} drop; }}; }}""")
began = time.time()
with ThreadPoolExecutor(len(jobs)) as editors:
    looks = [editors.submit(edit, job) for job in jobs if not time.sleep(0.02)]
    looks = [it.result() for it in looks]
print(f"all have finished after {time.time() - began:.0f} s")
all(look() == b"MASTER" for look in looks) or give_up("wrong before the cut ended")
CONTROL or subprocess.run(["nft", "delete", "table", "inet", "cut"])
time.sleep(3 if CONTROL else 20)
verdict([f"{key}: b'MASTER' has become {now!r}" for (_, key), look in zip(jobs, looks) if (now := look()) != b"MASTER"])
