#!/usr/bin/env python3
"""The clocks of two of four nodes are two hours fast. The gateway's, the coordinator's and the editors' are right. A draft comes by a presigned link,
and `aws s3 sync` should then send a master of the same size. CONTROL=1 has the nodes' right. Needs faketime, boto3 and the AWS CLI."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, boto, isolate, restart_at
import urllib.request

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels")
restart_at(cluster, ["node-0", "node-1"], "+0" if CONTROL else "+2h")
time.sleep(3)
link = boto(cluster, cluster.s3[0], signature_version="s3v4").generate_presigned_url("put_object", {"Bucket": "reels", "Key": "ep1"})
urllib.request.urlopen(urllib.request.Request(link, b"draft!", method="PUT"), timeout=30)
print("it is dated", s3.must("HEAD", "/reels/ep1").headers["last-modified"], "at", time.strftime("%d %b %T", time.gmtime()))
print("status", "speaks" if "clock" in cluster.run("status").stdout else "says nothing", "of clocks")
time.sleep(2)
os.mkdir(src := cluster.work + "/src")
open(src + "/ep1", "wb").write(b"master")
subprocess.run(["aws", "s3", "sync", "--quiet", src, "s3://reels"], env=cluster.env()).returncode and give_up("the sync has failed")
verdict([] if value(s3, "/reels/ep1") == b"master" else ["sync has exited with 0, and the archive keeps the draft"])
