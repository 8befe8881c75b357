#!/usr/bin/env python3
"""rclone-agent: Debian's rclone 1.60 syncs one file to a folder. Its gateway is down until it has given up its HEAD, so it lists the name as a folder,
and empties its own. It has its usual User-Agent. CONTROL=1 leaves the gateway up."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from line_rig import start

RCLONE = os.environ.get("OLD_RCLONE", "/usr/bin/rclone")
cluster, s3 = start()
s3.must("PUT", "/reels/master.mov", os.urandom(1_000_000))
os.mkdir(folder := cluster.work + "/copies")
cluster.file("copies/unrelated.mov", b"never uploaded")
env = cluster.env() | {"RCLONE_S3_PROVIDER": "Other", "RCLONE_S3_ENV_AUTH": "true", "RCLONE_S3_ENDPOINT": cluster.s3[0], "RCLONE_CONFIG": "/dev/null"}
command = [RCLONE, "sync", "-vv", "--dump", "headers", ":s3:reels/master.mov", folder]
subprocess.run(command, env=env, capture_output=True, check=True)
len(os.listdir(folder)) == 2 or give_up("the first run has failed")
down = [] if CONTROL else cluster.named("gateway")[:1]
[cluster.signal(it, signal.SIGKILL) for it in down]
time.sleep(1)
began, heads = time.time(), 0
sync = subprocess.Popen(command, env=env, stderr=subprocess.PIPE, text=True)
for line in sync.stderr:
    heads += "HEAD /" in line
    if down and "GET /reels?" in line:
        cluster.start(*down)
        down = say(f"the outage ends after {time.time() - began:.0f} s, and {heads} tries of the HEAD")
say("rclone exits with", sync.wait(), "and the folder has", found := os.listdir(folder))
verdict(["sync has deleted the copy, and a file that was never uploaded"] * (len(found) < 2))
