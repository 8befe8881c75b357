#!/usr/bin/env python3
"""`aws s3 sync` mirrors a bucket, to another and to a folder. Then an editor whose clock is five minutes slow replaces a draft with a master of
the same size. No later sync takes it. CONTROL=1 has that clock right. Needs the AWS CLI and faketime."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, folder = cluster.client(), cluster.work + "/mirror"
def aws(*words):
    subprocess.run(["aws", "s3", *words, "--quiet"], env=cluster.env(), timeout=90).returncode == 0 or give_up(f"aws s3 {words[0]}")
def upload(name, key):
    open(master := cluster.work + "/master", "wb").write(b"MASTER")
    wrap = [] if CONTROL else ["faketime", "--exclude-monotonic", "-f", "-5m"]
    done = subprocess.run([*wrap, "aws", "s3", "cp", master, f"s3://reels/{name}"], env=dict(cluster.env(key=key), AWS_MAX_ATTEMPTS="1"), timeout=90, capture_output=True)
    # With the draft's token it may be refused, if it says so (gate-11).
    is_refused = done.returncode and not (key or CONTROL) and b"ServiceUnavailable" in done.stderr
    is_refused or done.returncode == 0 or give_up(done.stderr)
    return b"draft!" if is_refused else b"MASTER"
def mirror():
    time.sleep(2), aws("sync", "s3://reels", "s3://mirror"), aws("sync", "--exact-timestamps", "s3://reels", folder), time.sleep(2)
s3.must("PUT", "/reels"), s3.must("PUT", "/mirror"), s3.must("PUT", "/reels/ep1", b"draft!"), s3.must("PUT", "/reels/ep2", b"draft!")
mirror()
editor = cluster.key_of(cluster.run("token", "create", "editor", "--role", "write").stdout.strip())
told = {"ep1": upload("ep1", None), "ep2": upload("ep2", editor)}
mirror()
copies = lambda name: {"the bucket": value(s3, f"/reels/{name}"), "the other bucket": value(s3, f"/mirror/{name}"), "the folder": open(f"{folder}/{name}", "rb").read()}
verdict([f"sync has exited with 0, and {where} has {it} for {name}" for name in told for where, it in copies(name).items() if it != told[name]])
