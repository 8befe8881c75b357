#!/usr/bin/env python3
"""24 runs of `rclone copyto` upload a key each, side by side. The coordinator's clock is 3 s fast. CONTROL=1 has it right. Needs faketime and rclone."""
import os, shutil, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate, restart_at

isolate()
rclone = shutil.which("rclone") or give_up("no rclone")
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
cluster.client().must("PUT", "/reels")
restart_at(cluster, ["coordinator-0"], "+0" if CONTROL else "+3")
open(cluster.work + "/take", "wb").write(b"a take")
env = dict(cluster.env(), RCLONE_S3_PROVIDER="Other", RCLONE_S3_ENV_AUTH="true", RCLONE_S3_ENDPOINT=cluster.s3[0], RCLONE_CONFIG="/dev/null")
del env["AWS_ENDPOINT_URL"]
began = time.time()
runs = [subprocess.Popen(["timeout", "15", rclone, "copyto", cluster.work + "/take", f":s3:reels/{nth}"], env=env, stderr=subprocess.DEVNULL) for nth in range(24)]
failed = sum(run.wait() != 0 for run in runs)
taken = time.time() - began
verdict([f"{failed} of 24 have not ended in 15 s"] if failed else print(f"all have ended in {taken:.1f} s") or [])
