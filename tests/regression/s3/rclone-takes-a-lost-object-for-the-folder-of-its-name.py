#!/usr/bin/env python3
"""order-8, where another key lies under the lost one's, such as an empty marker. CONTROL=1 has no such key. Needs rclone."""
import os, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
rclone = shutil.which(os.environ.get("RCLONE", "rclone")) or give_up("no rclone")
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1", "--dead-after", "3s")
s3, master, folder = cluster.client(), os.urandom(3_000_000), cluster.work + "/copies"
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/master.mov", master)
CONTROL or s3.must("PUT", "/reels/master.mov/approved", b"")
reader = cluster.key_of(cluster.run("token", "create", "backup", "--role", "read").stdout.strip())
env = dict(cluster.env(key=reader), RCLONE_S3_PROVIDER="Other", RCLONE_S3_ENV_AUTH="true", RCLONE_S3_ENDPOINT=cluster.s3[0], RCLONE_CONFIG="/dev/null")
del env["AWS_ENDPOINT_URL"]
os.mkdir(folder)
open(folder + "/unrelated.mov", "wb").write(b"never uploaded")
def run(verb, to):
    done = subprocess.run([rclone, verb, "--low-level-retries", "1", "--retries", "1", ":s3:reels/master.mov", to], env=env, capture_output=True, text=True)
    print(f"rclone {verb} exits with {done.returncode}, and leaves", found := sorted(os.listdir(to)) if os.path.isdir(to) else [], done.stderr[-200:])
    return done.returncode, found
BOTH = ["master.mov", "unrelated.mov"]
run("sync", folder) == (0, BOTH) or give_up("the first run has failed")
names = ["node-0", "node-1", "node-2"]
for name in names:
    cluster.signal(name, signal.SIGKILL)
time.sleep(1)
for name in names:
    shutil.rmtree(data := cluster.process(name)["data_dir"])
    os.mkdir(data)
cluster.start(*names)
while "Lost" not in cluster.run("status").stdout:
    time.sleep(0.5)
time.sleep(3)
verdict(([] if run("sync", folder)[1] == BOTH else ["sync has deleted the last good copy, and a file that has nothing to do with it"]))
