#!/usr/bin/env python3
"""`aws s3 sync` mirrors a bucket, to another and to a folder. Then an editor whose clock is five minutes slow replaces a draft with a master of
the same size. No later sync takes it. CONTROL=1 has that clock right. Needs the AWS CLI and faketime."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, folder = cluster.client(), cluster.work + "/mirror"
def aws(*words, wrap=(), key=None, **more):
    subprocess.run([*wrap, "aws", "s3", *words, "--quiet"], env=cluster.env(key=key), timeout=90, **more).returncode == 0 or give_up(f"aws s3 {words[0]}")
def mirror():
    time.sleep(2), aws("sync", "s3://reels", "s3://mirror"), aws("sync", "--exact-timestamps", "s3://reels", folder), time.sleep(2)
s3.must("PUT", "/reels"), s3.must("PUT", "/mirror"), s3.must("PUT", "/reels/ep1", b"draft!")
mirror()
editor = cluster.key_of(cluster.run("token", "create", "editor", "--role", "write").stdout.strip())
aws("cp", "-", "s3://reels/ep1", key=editor, input=b"MASTER", wrap=[] if CONTROL else ["faketime", "--exclude-monotonic", "-f", "-5m"])
value(s3, "/reels/ep1") == b"MASTER" or give_up("no master")
mirror()
copies = {"the other bucket": value(s3, "/mirror/ep1"), "the folder": open(folder + "/ep1", "rb").read()}
verdict([f"sync has exited with 0, and {name} has {it}" for name, it in copies.items() if it != b"MASTER"])
