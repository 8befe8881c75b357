#!/usr/bin/env python3
"""A gateway behind HAProxy is paused. boto3 retries its copies through the other, and is refused: 404 or 412, for the source.
Then the source is put, and the gateway wakes. CONTROL=1 leaves the pause out. Needs boto3 and HAProxy."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, balancer, boto, isolate

isolate()
cluster = Cluster("--nodes", "10", "--gateways", "2")
s3 = boto(cluster, balancer(cluster), read_timeout=12)
other = cluster.client(1)
other.must("PUT", "/reels")
jobs = [(kind, f"{kind}-{n}") for kind in ("404", "412") for n in range(4)]
for kind, key in jobs:
    other.must("PUT", "/reels/" + key, b"MASTER")
    kind == "412" and other.must("PUT", "/reels/new-" + key, b"MASTER")
same = other.must("HEAD", "/reels/404-0").headers["etag"]


def edit(job):
    kind, key = job
    try:
        s3.copy_object(Bucket="reels", Key=key, CopySource="reels/new-" + key, **({"CopySourceIfNoneMatch": same} if kind == "412" else {}))
        give_up("the copy succeeded")
    except s3.exceptions.ClientError as error:
        said = error.response["ResponseMetadata"]
        str(said["HTTPStatusCode"]) == kind or give_up(error)
    other.must("PUT", "/reels/new-" + key, b"a draft")


look = lambda: {key: other("GET", "/reels/" + key).body for _, key in jobs}
CONTROL or cluster.signal("gateway-0", signal.SIGSTOP)
with ThreadPoolExecutor(8) as editors:
    list(editors.map(edit, jobs))
set(look().values()) == {b"MASTER"} or give_up("wrong before the gateway woke")
cluster.signal("gateway-0", signal.SIGCONT)
time.sleep(6)
verdict([f"{key}: the copy was refused, yet b'MASTER' has become {now!r}" for key, now in look().items() if now != b"MASTER"])
