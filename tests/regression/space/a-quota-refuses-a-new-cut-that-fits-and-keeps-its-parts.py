#!/usr/bin/env python3
"""An editor has a quota of 50 MB, and a master of 30 MB. She replaces it with a new cut of that size, which leaves her with 30 MB that
are not hidden, and 60 in all. So it fits, and so does a sidecar of 5 MB afterwards. CONTROL=1 sends the cut through S3, in parts."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, say, verdict

cluster, wrong = Cluster(), []
cluster.boto().create_bucket(Bucket="reels")
ada = cluster.grant("ada", "--scope", "reels")
cluster.must("quota", "set", "token:ada", "50MB")
cluster.must("put", cluster.file("master", os.urandom(30_000_000)), "--to", "s3://reels/", token=ada)
cut = cluster.file("master", os.urandom(30_000_000))
if CONTROL:
    cluster.boto(ada).upload_file(cut, "reels", "master")
for file in [cut] * (not CONTROL) + [cluster.file("sidecar", os.urandom(5_000_000))]:
    if (put := cluster.run("put", file, "--to", "s3://reels/", token=ada)).returncode:
        wrong.append(f"`put --to` exits with {put.returncode}: {put.stderr.strip()}")
say(cluster.must("usage"))
verdict(wrong)
