#!/usr/bin/env python3
"""A nightly `rclone copy` with a reader's token keeps a mirror of a bucket on a disk. Three nodes of ten lose their disks, and the master is lost: the mirror has the last good copy.
The next run sees the size that the listing makes up, and overwrites that copy with a download that fails. CONTROL=1 gives that run a writer's token, for which the listing is refused.
HOW=partly takes a master of 50 MiB, of which only the end is lost: one node misses that, and two lose their disks.
Needs Debian's rclone (1.60), with its defaults, and 1.5 GB of room."""
import os, shutil, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
PARTLY = os.environ.get("HOW") == "partly"
cluster = Cluster("--nodes", "10", "--shards", "10", "--tolerate", "1", "--dead-after", "3s")
s3, master = cluster.client(), os.urandom(1 << 20) * int(os.environ.get("MEGABYTES", 50 if PARTLY else 251))
s3.must("PUT", "/reels")
upload = {"uploadId": s3.must("POST", "/reels/master.mov", query={"uploads": ""}).tag("UploadId")}
parts = ""
for number, part in (1, master[:40 << 20]), (2, master[40 << 20:]):
    if PARTLY and number == 2:
        time.sleep(2), cluster.signal("node-0", signal.SIGKILL)
    parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{s3.must('PUT', '/reels/master.mov', part, {**upload, 'partNumber': number}).headers['etag']}</ETag></Part>"
s3.must("POST", "/reels/master.mov", f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(), upload)
reader = cluster.key_of(cluster.run("token", "create", "backup", "--role", "read").stdout.strip())
open(cluster.work + "/conf", "w").write(f"[plain]\ntype=s3\nprovider=Other\nenv_auth=true\nendpoint={cluster.s3[0]}\n")
rescue = reader[0] + "-rescue", reader[1]
copy = cluster.work + "/mirror/master.mov"
is_good = lambda: os.path.exists(copy) and open(copy, "rb").read() == master
def mirror(key):
    # The two limits only make it fail sooner.
    done = subprocess.run([os.environ.get("RCLONE", "rclone"), "--config", cluster.work + "/conf", "--retries", "1", "--low-level-retries", "1", "copy", "plain:reels", cluster.work + "/mirror"],
                          env=cluster.env(key=key), capture_output=True, text=True)
    print(f"rclone exits with {done.returncode}", *[it[:200] for it in done.stderr.splitlines()[:3]], sep="\n  ")
mirror(reader)
is_good() or give_up("the mirror wasn't made")

names = ["node-0", "node-1", "node-2"]
for name in names[PARTLY:]:
    cluster.signal(name, signal.SIGKILL)
time.sleep(1)
for name in names[PARTLY:]:
    shutil.rmtree(folder := cluster.process(name)["data_dir"])
    os.mkdir(folder)
cluster.start(*names)
while b"GLACIER" not in cluster.client(key=rescue)("GET", "/reels").body:
    time.sleep(0.5)
is_good() or give_up("the mirror has changed by itself")
mirror(cluster.key if CONTROL else reader)
verdict([] if is_good() else ["the last good copy has been " + (f"overwritten: it has {sum(map(bool, open(copy, 'rb').read(1 << 20)))} bytes that aren't zero in its first MiB" if os.path.exists(copy) else "deleted")])
