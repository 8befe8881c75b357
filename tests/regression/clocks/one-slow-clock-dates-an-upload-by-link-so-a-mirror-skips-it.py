#!/usr/bin/env python3
"""The coordinator's clock is a day slow. A file is replaced through a presigned link, by one of the same size, and `aws s3 sync` mirrors the bucket. CONTROL=1 signs that put in a header.
Needs faketime, boto3 and the AWS CLI."""
import atexit, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, verdict
from s3_client import value
from s3_rig import Cluster, boto, isolate
import glob, urllib.request

isolate()
library = (glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or give_up("no faketime"))[0]
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels"), s3.must("PUT", "/mirror"), s3.must("PUT", "/reels/ep1", b"draft!")
cluster.signal("coordinator-0", signal.SIGKILL)
time.sleep(1)
slow = subprocess.Popen([PROGRAM, "coordinator", "--config", f"{cluster.dir}/config/coordinator-0.toml"], stderr=subprocess.DEVNULL,
                        env={**os.environ, "LD_PRELOAD": library, "FAKETIME": "-1d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
atexit.register(lambda: (slow.kill(), slow.wait()))
time.sleep(4)
sync = lambda: subprocess.run(["aws", "s3", "sync", "--quiet", "s3://reels", "s3://mirror"], env=cluster.env()).returncode and give_up("a sync has failed")
sync()
time.sleep(3)
for key in "ep1", "new":
    if CONTROL:
        s3.must("PUT", "/reels/" + key, b"master")
    else:
        link = boto(cluster, cluster.s3[0], signature_version="s3v4").generate_presigned_url("put_object", {"Bucket": "reels", "Key": key})
        urllib.request.urlopen(urllib.request.Request(link, b"master", method="PUT"), timeout=30)
    print(key, "is dated", s3.must("HEAD", "/reels/" + key).headers["last-modified"], "at", time.strftime("%d %b %T", time.gmtime()))
print("/readyz is", urllib.request.urlopen(cluster.gateways[0] + "/readyz").status, "and status", "speaks" if "clock" in cluster.run("status").stdout else "says nothing", "of clocks")
sync()
verdict([] if value(s3, "/mirror/ep1") == b"master" else ["sync has exited with 0, and the mirror keeps the draft"])
