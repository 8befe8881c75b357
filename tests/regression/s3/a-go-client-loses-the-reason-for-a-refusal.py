#!/usr/bin/env python3
"""rclone puts 4 MB, and so sends `Expect: 100-continue`, with a key that may only read, through HAProxy. It should be told AccessDenied.
RCLONE names an rclone of 1.68 or later. CONTROL=1 puts 4 bytes, with no `Expect`."""
import os, shutil, subprocess, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, balancer, isolate

isolate()
rclone = shutil.which(os.environ.get("RCLONE", "rclone")) or give_up("no rclone")
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
cluster.client().must("PUT", "/reels")
open(cluster.work + "/ep1", "wb").write(os.urandom(4 if CONTROL else 4_000_000))
reader = cluster.key_of(cluster.run("token", "create", "reader", "--role", "read").stdout.strip())
env = dict(cluster.env(key=reader), RCLONE_S3_PROVIDER="Other", RCLONE_S3_ENV_AUTH="true", RCLONE_S3_ENDPOINT=balancer(cluster), RCLONE_CONFIG="/dev/null")
del env["AWS_ENDPOINT_URL"]
put = [rclone, "copyto", "--retries", "1", "--low-level-retries", "1", "--s3-no-check-bucket", cluster.work + "/ep1", ":s3:reels/ep1"]
runs = [subprocess.run(put, env=env, capture_output=True, text=True) for _ in range(30)]
lost = [run for run in runs if "AccessDenied" not in run.stderr]
verdict([f"{len(lost)} of 30 were told no reason, as with exit {run.returncode}: {run.stderr[-220:]}" for run in lost[:1]])
