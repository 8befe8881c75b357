#!/usr/bin/env python3
"""A gateway is paused, and at that moment the coordinator, on SQLite, is killed for 12 s. A delete by a presigned link lies in the paused
gateway. Its editor gives it up after 10 s, succeeds through the other gateway, and puts a master. Then the gateway wakes.
CONTROL=1 leaves the coordinator alone. Needs boto3, only to sign."""
import http.client, os, signal, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, boto, isolate

isolate()
import socket, urllib.request
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10", "--gateways", "2")
s3, signer = cluster.client(1), boto(cluster, cluster.s3[0], signature_version="s3v4")
s3.must("PUT", "/reels")
[coordinator], [gateway, _] = ([it["name"] for it in cluster.info()["processes"] if it["role"] == role] for role in ("coordinator", "gateway"))

for turn in range(2 if CONTROL else 8):
    key = f"/reels/ep{turn}"
    s3.must("PUT", key, b"draft")
    link = urlsplit(signer.generate_presigned_url("delete_object", dict(Bucket="reels", Key=f"ep{turn}")))
    cluster.signal(gateway, signal.SIGSTOP)
    CONTROL or cluster.signal(coordinator, signal.SIGKILL)
    first = http.client.HTTPConnection(link.netloc, timeout=30)  # Kept open, as a balancer keeps it.
    first.request("DELETE", f"{link.path}?{link.query}")
    time.sleep(10)
    with ThreadPoolExecutor() as editor:
        edits = editor.submit(lambda: (s3.must("DELETE", key), s3.must("PUT", key, b"MASTER")))
        time.sleep(1.3 + turn % 4 * 0.1)  # The others dial it once a second, and the sooner they do, the likelier this is.
        CONTROL or cluster.start(coordinator)
        back = time.time()
        edits.result()
        print(f"the master is saved {time.time() - back:.2f} s after the coordinator is back")
    time.sleep(2)
    value(s3, key) == b"MASTER" or give_up("wrong before the gateway woke")
    cluster.signal(gateway, signal.SIGCONT)
    print(f"turn {turn + 1}: the first try gets", first.getresponse().status)
    if (now := value(s3, key)) != b"MASTER":
        verdict([f"b'MASTER' has become {now!r}"])
    time.sleep(5)
verdict([])
