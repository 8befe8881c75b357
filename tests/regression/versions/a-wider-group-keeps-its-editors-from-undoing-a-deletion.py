#!/usr/bin/env python3
"""An editor deletes his project's bucket by mistake. An admin lets his group read another bucket too. His `undelete` then has "nothing to bring back", and his
`events` of the bucket are gone. CONTROL=1 leaves the group as it is."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from rights_rig import Cluster

cluster = Cluster()
for bucket in ("reels", "library"):
    cluster.s3_of().must("PUT", "/" + bucket)
cluster.must("group", "set", "show-a", "--allow", "write:reels")
ben = cluster.grant("ben", "--group", "show-a")
s3 = cluster.s3_of(ben)
s3.must("PUT", "/reels/master.mxf", b"the master")
s3.must("DELETE", "/reels/master.mxf")
s3.must("DELETE", "/reels")
if not CONTROL:
    cluster.must("group", "set", "show-a", "--allow", "write:reels", "--allow", "read:library")
events = cluster.must("events", "s3://reels", token=ben)
say("$ shardtide events s3://reels\n" + events)
done = cluster.run("undelete", "s3://reels", "--yes", token=ben)
say(f"$ shardtide undelete s3://reels (exit {done.returncode})\n" + done.stdout + done.stderr)
verdict(["he has covered the bucket all along, and can't bring it back"] * (s3("GET", "/reels/master.mxf").status != 200)
        + ["his own deletion is not among his events"] * ("delete s3://reels/master.mxf" not in events))
