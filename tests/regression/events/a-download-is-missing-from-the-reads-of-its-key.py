#!/usr/bin/env python3
"""An editor fetches three masters with `shardtide get`, and then deletes one, overwrites one and renames one. `shardtide reads` of their
folder shows none of the downloads, and no gap. CONTROL=1 leaves the keys alone after the downloads."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from rights_rig import Cluster

cluster = Cluster()
admin, keys = cluster.s3_of(), ["deleted.mxf", "overwritten.mxf", "renamed.mxf"]
admin.must("PUT", "/reels")
for key in keys:
    admin.must("PUT", f"/reels/day-12/{key}", key.encode() * 10000)
ben = cluster.grant("ben", "--scope", "reels")
s3 = cluster.s3_of(ben)
cluster.lines("reads")
cluster.must("get", "-r", "s3://reels/day-12/", "-o", cluster.work + "/taken", token=ben)
sorted(os.listdir(cluster.work + "/taken")) == keys or give_up("the files were not fetched")
if not CONTROL:
    s3.must("DELETE", "/reels/day-12/deleted.mxf")
    s3.must("PUT", "/reels/day-12/overwritten.mxf", b"the next cut")
    cluster.must("put", cluster.work + "/taken/renamed.mxf", "--to", "s3://reels/ben/notes.mxf", token=ben)
    s3.must("DELETE", "/reels/day-12/renamed.mxf")
time.sleep(35)
say("$ shardtide reads --by ben\n" + cluster.must("reads", "--by", "ben"))
done = cluster.run("reads", "s3://reels/day-12/")
say("$ shardtide reads s3://reels/day-12/\n" + done.stdout + done.stderr)
fetched = lambda key: [it for it in cluster.lines("reads", f"s3://reels/day-12/{key}") if "gap" in it or not it["is_copy"]]
verdict([f"ben has downloaded s3://reels/day-12/{key}, and its reads show no download and no gap" for key in keys if not fetched(key)])
