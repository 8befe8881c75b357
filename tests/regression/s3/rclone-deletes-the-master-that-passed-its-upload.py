#!/usr/bin/env python3
"""`rclone copy --update` sends a rough cut slowly, and a master is saved under its key meanwhile. rclone gets 200, finds another size under the key, takes
that for its own damaged copy, deletes it, and sends the rough cut again. In the control the master is saved before rclone starts."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "5")
s3, wrong, file = cluster.client(), [], f"{cluster.work}/cut.mov"
s3.must("PUT", "/reels")
Path(file).write_bytes(os.urandom(12 << 20))
time.sleep(2)
for provider in ["Other"]:
    for way, flags in ("parts", ["--s3-upload-cutoff", "5M"]), ("whole", []):
        key = f"{provider}-{way}"
        env = cluster.env() | {"RCLONE_S3_PROVIDER": provider, "RCLONE_S3_ENV_AUTH": "true", "RCLONE_S3_ENDPOINT": cluster.s3[0]}
        if CONTROL:
            s3.must("PUT", f"/reels/{key}", b"the master")
        rclone = subprocess.Popen([os.environ.get("RCLONE", "rclone"), "copyto", "-v", "--stats=0", "--update", "--bwlimit", "1500k", *flags, file, f":s3:reels/{key}"],
                                  env=env, stderr=subprocess.PIPE, text=True)
        if not CONTROL:
            time.sleep(4)
            s3.must("PUT", f"/reels/{key}", b"the master")
        log = rclone.communicate()[1]
        events = [json.loads(it)["what"] for it in cluster.run("events", f"s3://reels/{key}", "--json").stdout.splitlines()]
        got = s3("GET", f"/reels/{key}").body
        say(key, "exits with", rclone.returncode, events, "and the key has", len(got), "bytes\n" + log[-900:])
        if got != b"the master":
            wrong.append(f"{key}: the master is gone, after {events}")
verdict(wrong)
