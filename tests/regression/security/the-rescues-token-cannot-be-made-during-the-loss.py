#!/usr/bin/env python3
"""Six nodes of ten are dead, so some objects are lost and the rest can be read. s3.md says to make a token called `rescue`, and copy those out.
CONTROL=1 has made it beforehand. BY_SECRET=1 also tries `--secret-file`. Needs the AWS CLI."""
import os, re, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10", "--shards", "4", "--tolerate", "1", "--dead-after", "3s")
s3, keys = cluster.client(), [f"/reels/{nth:02}" for nth in range(30)]
s3.must("PUT", "/reels"), [s3.must("PUT", key, os.urandom(2000)) for key in keys]
create = lambda name: cluster.run("token", "create", name, "--role", "read")
tokens = [create("rescue" if CONTROL else "backup").stdout.strip()]
for nth in 1, 3, 5, 7, 8, 9:
    cluster.signal(f"node-{nth}", signal.SIGKILL)
while "Lost" not in cluster.run("status").stdout:
    time.sleep(0.5)
time.sleep(3)
readable = sum(s3("GET", key).status == 200 for key in keys)
0 < readable < len(keys) or give_up(f"{readable} objects can be read")
made = create("rescue-2")
print("token create exits with", made.returncode, made.stdout, made.stderr)
if os.environ.get("BY_SECRET"):
    made = cluster.run("token", "create", "rescue-3", "--role", "read", "--coordinators", re.search(r"[\d.]+:\d+", open(cluster.dir + "/config/node-0.toml").read().split("coordinators")[1])[0], "--secret-file", cluster.dir + "/secret")
    print("with the cluster's secret it exits with", made.returncode, made.stderr)
os.mkdir(folder := cluster.work + "/rescued")
for token in tokens + made.stdout.split():
    access, secret = cluster.key_of(token)
    subprocess.run(["aws", "s3", "sync", "--quiet", "s3://reels", folder], env=cluster.env(key=(access + "-rescue", secret)) | {"AWS_MAX_ATTEMPTS": "1"}, capture_output=True)
copied = len(os.listdir(folder))
verdict([] if copied == readable else [f"{readable} objects can be read, and sync has copied {copied}"])
