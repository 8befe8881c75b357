#!/usr/bin/env python3
"""A token has a scope of its own and a group. As the manual says, the bucket and all the token's groups get a quota, of 1 MB each. Its plain
`shardtide put` still saves 20 MB. CONTROL=1 gives it that scope through its group."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from rights_rig import Cluster

cluster = Cluster()
cluster.s3_of().must("PUT", "/reels")
cluster.must("group", "set", "show-a", "--allow", "write:reels/show-a/", *["--allow", "write:reels/ada/"] * CONTROL)
ada = cluster.grant("ada", "--group", "show-a", *["--scope", "reels/ada/"] * (not CONTROL))
for account in ("reels", "group:show-a"):
    cluster.must("quota", "set", account, "1MB")
runs = [cluster.run("put", cluster.file(f"master-{nth}", os.urandom(4_000_000)), token=ada) for nth in range(5)]
say("exits:", [it.returncode for it in runs], runs[-1].stderr.strip())
say("$ shardtide usage\n" + cluster.must("usage"))
saved = sum(it.returncode == 0 for it in runs)
verdict([f"the token's bucket and its only group have quotas of 1 MB, and it has saved {4 * saved} MB"] * (saved > 0))
