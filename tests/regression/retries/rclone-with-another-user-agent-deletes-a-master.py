#!/usr/bin/env python3
"""rclone-agent: `rclone --user-agent` sends a draft slowly, and a master is saved under its key meanwhile. rclone deletes the master as its own damaged copy.
CONTROL=1 leaves the flag out."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from line_rig import Line, start
from s3_client import value

cluster, s3 = start()
draft, wrong = cluster.file("draft.mov", b"draft" + os.urandom(12 << 20)), []
for nth, (key, flags) in enumerate([("whole.mov", []), ("parts.mov", ["--s3-upload-cutoff", "5M"])]):
    line = Line(9100 + nth, cluster.s3[0], stall_after=2_000_000)
    env = cluster.env() | {"RCLONE_S3_PROVIDER": "Other", "RCLONE_S3_ENV_AUTH": "true", "RCLONE_S3_ENDPOINT": line.url, "RCLONE_CONFIG": "/dev/null"}
    del env["AWS_ENDPOINT_URL"]
    flags += [] if CONTROL else ["--user-agent", "studio-backup/1.0"]
    rclone = subprocess.Popen(["rclone", "copyto", "-v", "--stats=0", "--update", *flags, draft, f":s3:reels/{key}"], env=env, stderr=subprocess.PIPE, text=True)
    line.await_stall()
    time.sleep(2)
    s3.must("PUT", f"/reels/{key}", b"the master")
    time.sleep(1)
    line.open.set()
    log = rclone.communicate(timeout=80)[1]
    events = [it["what"] for it in cluster.events(f"s3://reels/{key}")]
    say(key, "exits with", rclone.returncode, "after", events, "\n" + log[-700:])
    wrong += [f"{key}: the master is gone, after {events}"] * (value(s3, f"/reels/{key}") != b"the master")
verdict(wrong)
