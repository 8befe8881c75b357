#!/usr/bin/env python3
"""A leaked file is being fetched by its ID. An admin deletes its name and runs `rm --all`. A download that begins after that has ended still gets all of it, from the
same gateway. CONTROL=1 waits 3 s before that download."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from rights_rig import Cluster

cluster = Cluster()
admin, ben, served = cluster.s3_of(), cluster.grant("ben", "--role", "read"), 0
admin.must("PUT", "/reels")
for round in range(5):
    leak = os.urandom(500_000)
    blob = admin.must("PUT", "/reels/leak.mxf", leak).headers["x-shardtide-content-id"]
    cluster.api("HEAD", f"/v1/blobs/{blob}", token=ben)
    admin.must("DELETE", "/reels/leak.mxf")
    cluster.must("rm", "--all", blob)
    time.sleep(3 * CONTROL)
    got = cluster.api("GET", f"/v1/blobs/{blob}", token=ben)
    say("after `rm --all`, a reader's GET gets", got.status)
    served += got.body == leak
verdict([f"{served} of 5 files were served after their takedown"] * (served > 0))
