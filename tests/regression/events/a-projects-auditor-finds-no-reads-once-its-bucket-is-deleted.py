#!/usr/bin/env python3
"""A project has an auditor from its first day. An editor downloads a master, and then deletes the bucket and makes it again. The auditor's `reads` then prints
nothing, and exits with 0. CONTROL=1 deletes only the master."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from rights_rig import Cluster

cluster = Cluster()
auditor, s3 = cluster.grant("auditor", "--role", "audit", "--scope", "reels"), cluster.s3_of(cluster.grant("ben", "--scope", "reels"))
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/master.mxf", b"the master")
s3.must("GET", "/reels/master.mxf")
search = lambda: cluster.run("reads", "s3://reels", token=auditor)
"master.mxf" in search().stdout or give_up("the read is not on record")
s3.must("DELETE", "/reels/master.mxf")
wrong = []
for method, state in (("DELETE", "deleted"), ("PUT", "made again")):
    if not CONTROL:
        s3.must(method, "/reels")
    done = search()
    say(f"$ shardtide reads s3://reels (exit {done.returncode})\n" + done.stdout + done.stderr)
    wrong += [f"once the bucket is {state}, its auditor finds no read, and is told nothing"] * (done.returncode == 0 and not done.stdout + done.stderr)
say("$ shardtide events s3://reels\n" + cluster.must("events", "s3://reels", token=auditor))
verdict(wrong)
