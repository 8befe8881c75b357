#!/usr/bin/env python3
"""A nightly `s5cmd sync --delete` with a reader's token keeps a mirror of a bucket on a disk. Three nodes of ten lose their disks, and the master is lost: the mirror has the last good copy.
The next run passes over what is listed as GLACIER, and deletes that copy. CONTROL=1 loses only two disks. TOKEN=write gives the run a writer's token. Needs `pip install s5cmd` (or S5CMD)."""
import os, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
program = os.environ.get("S5CMD") or shutil.which("s5cmd") or give_up("no s5cmd")
cluster = Cluster("--nodes", "10", "--shards", "10", "--tolerate", "1", "--dead-after", "3s")
s3, master = cluster.client(), os.urandom(3_000_000)
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/master.mov", master)
reader = cluster.key_of(cluster.run("token", "create", "backup", "--role", "read").stdout.strip())
rescue = reader[0] + "-rescue", reader[1]
copy = cluster.work + "/mirror/master.mov"
os.mkdir(cluster.work + "/mirror")
is_good = lambda: os.path.exists(copy) and open(copy, "rb").read() == master
def mirror(key):
    done = subprocess.run([program, "--retry-count", "2", "--endpoint-url", cluster.s3[0], "sync", "--delete", "s3://reels/*", cluster.work + "/mirror/"],
                          env=dict(cluster.env(key=key), AWS_REGION="us-east-1"), capture_output=True, text=True)
    print(f"s5cmd exits with {done.returncode}", *[it[:250] for it in (done.stderr + done.stdout).splitlines()], sep="\n  ")
mirror(reader)
is_good() or give_up("the mirror wasn't made")

names = ["node-0", "node-1", "node-2"][:2 if CONTROL else 3]
for name in names:
    cluster.signal(name, signal.SIGKILL)
time.sleep(1)
for name in names:
    shutil.rmtree(folder := cluster.process(name)["data_dir"])
    os.mkdir(folder)
cluster.start(*names)
while (b"STANDARD" if CONTROL else b"GLACIER") not in cluster.client(key=rescue)("GET", "/reels").body:
    time.sleep(0.5)
mirror(cluster.key if os.environ.get("TOKEN") == "write" else reader)
verdict([] if is_good() else ["the last good copy has been deleted"])
