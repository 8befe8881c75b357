#!/usr/bin/env python3
"""An editor once held a master of his project, and ran `rm`. He is moved to another project, and has no hold. `restore` gives him the master again, also after
an admin has dropped that new hold. CONTROL=1 has the admin drop his first hold, in the place of his own `rm`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from rights_rig import Cluster

cluster = Cluster()
cluster.s3_of().must("PUT", "/reels")
for group in ("show-a", "show-b"):
    cluster.must("group", "set", group, "--allow", f"write:reels/{group}/")
master = cluster.s3_of().must("PUT", "/reels/show-a/master.mxf", b"the master of show-a").headers["x-shardtide-content-id"]
ben = cluster.grant("ben", "--group", "show-a")
cluster.must("restore", master, token=ben)
cluster.must("rm", master, *(["--holder", "ben"] if CONTROL else []), token=None if CONTROL else ben)
say(cluster.must("token", "edit", "ben", "--remove-group", "show-a", "--add-group", "show-b"))
say("$ shardtide stat\n" + cluster.must("stat", master))
read = lambda: cluster.api("GET", f"/v1/blobs/{master}", token=ben)
read().status == 403 or give_up("he can read it before he has restored it")
wrong = []
for when in ("after his move", "after an admin's `rm --holder ben`"):
    done = cluster.run("restore", master, token=ben)
    say(f"{when}, his restore exits with {done.returncode}, and a GET gets {read().status}", done.stderr.strip())
    wrong += [f"{when}, ben reads {read().body}"] * (read().status == 200)
    cluster.must("rm", master, "--holder", "ben")
verdict(wrong)
