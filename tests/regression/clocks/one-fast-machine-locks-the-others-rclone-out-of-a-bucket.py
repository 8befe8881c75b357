#!/usr/bin/env python3
"""Two machines share a token, and one is five minutes fast. That uploads a file as `rclone copyto` does: it asks to create the bucket, which exists, and puts.
The other then uploads another key with rclone. CONTROL=1 has both clocks right. NO_CHECK=1 has rclone not ask for the bucket. Needs rclone."""
import os, shutil, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, fast = cluster.client(), cluster.client()
s3.must("PUT", "/reels")
fast.ahead = 0 if CONTROL else 300  # faketime doesn't work on Go.
fast("PUT", "/reels").status == 409 or give_up("the bucket was not there")
fast.must("PUT", "/reels/camera-a", b"take 1")
open(cluster.work + "/take", "wb").write(b"another take")
env = dict(cluster.env(), RCLONE_S3_PROVIDER="Other", RCLONE_S3_ENV_AUTH="true", RCLONE_S3_ENDPOINT=cluster.s3[0], RCLONE_CONFIG="/dev/null")
del env["AWS_ENDPOINT_URL"]
more = ["--retries", "1", "--low-level-retries", "2", *["--s3-no-check-bucket"] * bool(os.environ.get("NO_CHECK"))]
began = time.time()
run = subprocess.run([shutil.which("rclone") or give_up("no rclone"), "copyto", *more, cluster.work + "/take", ":s3:reels/camera-b"], env=env, capture_output=True, text=True)
verdict([f"rclone exits with {run.returncode} after {time.time() - began:.0f} s: {run.stderr[-400:]}"] if run.returncode else [])
