#!/usr/bin/env python3
"""Three nodes of ten lose their disks, and `ls` marks a blob LOST. `stat` and `fixity` should not pass it. CONTROL=1 loses only two disks."""
import os, shutil, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10", "--shards", "10", "--tolerate", "1", "--dead-after", "3s")
s3, master = cluster.client(), os.urandom(3_000_000)
open(cluster.work + "/master", "wb").write(master)
id = cluster.run("put", cluster.work + "/master").stdout.strip()
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/master.mov", master), cluster.run("fsck")
names = ["node-0", "node-1", "node-2"][:2 if CONTROL else 3]
for name in names:
    cluster.signal(name, signal.SIGKILL)
time.sleep(1)
for name in names:
    shutil.rmtree(folder := cluster.process(name)["data_dir"])
    os.mkdir(folder)
cluster.start(*names)
while not CONTROL and "LOST" not in cluster.run("ls").stdout:
    time.sleep(0.5)
time.sleep(5)
is_lost, wrong = cluster.run("get", id, "-o", cluster.work + "/got", "--retry-for", "0s").returncode != 0, []
for words in ("stat", id), ("fixity", "s3://reels"):
    done = cluster.run(*words)
    print(done.stdout + done.stderr)
    if is_lost and not done.returncode and "lost" not in (done.stdout + done.stderr).lower():
        wrong.append(f"{words[0]} exits with 0, and doesn't say that the blob is lost")
verdict(wrong)
