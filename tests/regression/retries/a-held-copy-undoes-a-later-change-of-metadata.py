#!/usr/bin/env python3
"""`rclone touch` sets an object's metadata by a copy onto itself. Its first try is held up before a gateway, and its retry succeeds. A second run sets
another time. Then the first try arrives. CONTROL=1 makes the second run with another token. Needs rclone (Debian's 1.60)."""
import os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate
from relay import Relay

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
other = cluster.client()
other.must("PUT", "/reels"), other.must("PUT", "/reels/ep1", b"master")
second = cluster.key_of(cluster.run("token", "create", "second", "--role", "admin").stdout.strip()) if CONTROL else None
relay = Relay(9001, urlsplit(cluster.s3[0]).port, hold=lambda it: it.startswith(b"PUT /reels/ep1"))
open(cluster.work + "/conf", "w").write("[plain]\ntype=s3\nprovider=Other\nenv_auth=true\nno_check_bucket=true\nendpoint=http://127.0.0.1:9001\n")
for day, key in ("2020-01-01", None), ("2026-06-06", second):
    words = ["rclone", "-q", "--timeout", "10s", "--config", cluster.work + "/conf", "touch", "-t", day + "T00:00:00", "plain:reels/ep1"]
    (done := subprocess.run(words, env=cluster.env(key=key), capture_output=True)).returncode and give_up(done.stderr)
mtime = lambda: time.strftime("%F", time.gmtime(float(other.must("HEAD", "/reels/ep1").headers["x-amz-meta-mtime"])))
b"x-amz-copy-source" in relay.held.lower() and mtime() == "2026-06-06" or give_up("no copy was held, or the second run did nothing")
time.sleep(3)
print("the first try gets", relay.release())
time.sleep(1)
verdict([] if mtime() == "2026-06-06" else [f"rclone has exited with 0 twice, and the object has the first run's time, {mtime()}"])
