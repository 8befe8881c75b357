#!/usr/bin/env python3
"""A project is at its quota. Its editor deletes its folder by mistake, and an admin runs `undelete`. `usage` then says that the project has
nothing, and it can upload a whole quota more. CONTROL=1 has the editor run `undelete` himself."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from rights_rig import Cluster

cluster = Cluster()
cluster.s3_of().must("PUT", "/reels")
cluster.must("group", "set", "show-a", "--allow", "write:reels/show-a/")
cluster.must("quota", "set", "group:show-a", "1MB")
ben = cluster.grant("ben", "--group", "show-a")
s3 = cluster.s3_of(ben)
fill = lambda folder: sum(s3("PUT", f"/reels/show-a/{folder}/{nth}", os.urandom(100_000)).status == 200 for nth in range(12))
fill("first") == 10 or give_up("the quota doesn't take ten files")
for nth in range(10):
    s3.must("DELETE", f"/reels/show-a/first/{nth}")
cluster.must("undelete", "s3://reels/show-a/", "--yes", token=ben if CONTROL else None)
say("$ shardtide usage\n" + cluster.must("usage"))
counted = cluster.usage()["group:show-a"]["current"]["bytes"]
more = fill("second")
files = s3.must("GET", "/reels", query={"prefix": "show-a/"}).body.count(b"<Key>")
verdict([f"the project's folder had 1,000,000 bytes that its editor wrote, and usage showed {counted}"] * (counted != 1_000_000)
        + [f"a quota of 1 MB took {more} more files, and the folder now has {files} of 100 kB"] * (more > 0))
