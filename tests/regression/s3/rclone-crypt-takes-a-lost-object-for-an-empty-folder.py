#!/usr/bin/env python3
"""order-8, through rclone's `crypt` with plain names, which adds ".bin" to a file's and not to a folder's. CONTROL=1 encrypts names, as by default. HOW=folders leaves only folders' plain. Needs rclone."""
import os, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
rclone = shutil.which(os.environ.get("RCLONE", "rclone")) or give_up("no rclone")
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1", "--dead-after", "3s")
cluster.client().must("PUT", "/reels")
folder = cluster.work + "/copies"
env = dict(cluster.env(), RCLONE_S3_PROVIDER="Other", RCLONE_S3_ENV_AUTH="true", RCLONE_S3_ENDPOINT=cluster.s3[0], RCLONE_CONFIG="/dev/null", RCLONE_CRYPT_REMOTE=":s3:reels",
           RCLONE_CRYPT_PASSWORD=subprocess.run([rclone, "obscure", "sesame"], capture_output=True, text=True).stdout.strip())
del env["AWS_ENDPOINT_URL"]
if not CONTROL:
    env.update({"RCLONE_CRYPT_DIRECTORY_NAME_ENCRYPTION": "false"} if os.environ.get("HOW") == "folders" else {"RCLONE_CRYPT_FILENAME_ENCRYPTION": "off"})
os.mkdir(folder)
open(folder + "/unrelated.mov", "wb").write(b"never uploaded"), open(cluster.work + "/master.mov", "wb").write(os.urandom(3_000_000))


def run(*words):
    done = subprocess.run([rclone, "--low-level-retries", "1", "--retries", "1", *words], env=env, capture_output=True, text=True, timeout=60)
    print(f"rclone {words[0]} exits with {done.returncode}, and the folder has", found := sorted(os.listdir(folder)), done.stderr[-120:].strip())
    return found


BOTH = ["master.mov", "unrelated.mov"]
run("copy", cluster.work + "/master.mov", ":crypt:")
run("sync", ":crypt:master.mov", folder) == BOTH or give_up("the first run has failed")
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
verdict([] if run("sync", ":crypt:master.mov", folder) == BOTH else ["sync has deleted the last good copy, and a file that has nothing to do with it"])
