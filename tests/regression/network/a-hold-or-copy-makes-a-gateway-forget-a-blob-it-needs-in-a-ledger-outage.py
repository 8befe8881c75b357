#!/usr/bin/env python3
"""A gateway has read four blobs. One is then held, one uploaded again and one copied in S3, all through
that gateway. Then the coordinator is killed. All four must stay readable, since none has been deleted.

CONTROL=1 leaves out the hold, the second upload and the copy."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, b3

isolate()
cluster = Cluster(nodes=10, gateways=1)
other = cluster.token("second-editor")
blobs = {what: os.urandom(200_000) for what in ("left alone", "held", "uploaded again", "copied")}
paths = {what: f"/v1/blobs/{b3(data)}" for what, data in blobs.items()}
cluster.s3(0, "PUT", "/reels").ok or give_up("no bucket")
for what, data in blobs.items():
    saved = cluster.s3(0, "PUT", "/reels/a", data) if what == "copied" else cluster.http(0, "PUT", "/v1/blobs", data)
    saved.ok and cluster.http(0, "GET", paths[what]).body == data or give_up(f"the first upload or read: {saved}")
say("the gateway has read all four blobs")

if not CONTROL:
    answers = [
        cluster.http(0, "PUT", paths["held"] + "/hold", token=other),
        cluster.http(0, "PUT", "/v1/blobs", blobs["uploaded again"], token=other),
        cluster.s3(0, "PUT", "/reels/b", headers={"x-amz-copy-source": "/reels/a"}),
    ]
    all(answer.ok for answer in answers) or give_up(answers)
    say("a hold, a second upload and a copy are confirmed")

cluster.kill("c0")
say("the coordinator is killed")
time.sleep(4)
refused = []
for what, data in blobs.items():
    answers = [cluster.http(0, "GET", paths[what]) for _ in range(3)]
    say(f"{what}: {answers[-1]}")
    if not any(answer.body == data for answer in answers):
        refused.append(what)
"left alone" not in refused or give_up("not even the blob that was left alone can be read")
say(f"BUG: refused though looked up and never deleted: {refused}" if refused else "all four stayed readable")
sys.exit(1 if refused else 0)
