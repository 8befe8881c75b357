#!/usr/bin/env python3
"""Debian's rclone (Go 1.19) copies files through HAProxy, and the gateway refuses them before their bodies. The refusal should come at once, each time.
CONTROL=1 gives rclone another User-Agent, so that the gateway treats it as it does boto3. Needs rclone built with Go before 1.21.12, and HAProxy."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, balancer, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
cluster.client().must("PUT", "/reels")
url = balancer(cluster)
os.mkdir(src := cluster.work + "/src")
for n, size in enumerate([3_000_000, 3_000_000, 3_000_000, 1000]):
    open(f"{src}/{n}.mov", "wb").write(os.urandom(size))
open(cluster.work + "/conf", "w").write(f"[plain]\ntype=s3\nprovider=Other\nenv_auth=true\nno_check_bucket=true\nendpoint={url}\n")
reader = cluster.key_of(cluster.run("token", "create", "reader", "--role", "read").stdout.strip())
began = time.time()
done = subprocess.run(["rclone", "--timeout", "10s", "--check-first", "--order-by", "name", "--transfers", "1", "--retries", "1", "--low-level-retries", "1", "--config", cluster.work + "/conf", *["--user-agent", "other"] * CONTROL,
                       "copy", src, "plain:reels"], env=cluster.env(key=reader), capture_output=True, text=True)
errors = [line.split("ERROR : ")[1][:200] for line in done.stderr.splitlines() if ".mov: Failed" in line]
print(*errors, f"in {time.time() - began:.1f} s", sep="\n")
len(errors) == 4 or give_up(done.stderr)
verdict([f"this request never reached a gateway: {it}" for it in errors if "AccessDenied" not in it])
