#!/usr/bin/env python3
"""rclone-agent: Debian's rclone 1.60 with `--user-agent` syncs a lost object through `crypt` with plain names, and empties the folder that has the last good copy.
CONTROL=1 leaves the flag out."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, soon, verdict
from line_rig import start

RCLONE = os.environ.get("OLD_RCLONE", "/usr/bin/rclone")
cluster, s3 = start("--shards", "10", "--tolerate", "1", "--dead-after", "3s")
os.mkdir(folder := cluster.work + "/copies")
env = cluster.env() | {"RCLONE_S3_PROVIDER": "Other", "RCLONE_S3_ENV_AUTH": "true", "RCLONE_S3_ENDPOINT": cluster.s3[0], "RCLONE_CONFIG": "/dev/null",
                       "RCLONE_CRYPT_REMOTE": ":s3:reels", "RCLONE_CRYPT_FILENAME_ENCRYPTION": "off",
                       "RCLONE_CRYPT_PASSWORD": subprocess.check_output([RCLONE, "obscure", "sesame"], text=True).strip()}


def rclone(*words):
    flags = ["--low-level-retries", "1", "--retries", "1"] + ([] if CONTROL else ["--user-agent", "studio-backup/1.0"])
    done = subprocess.run([RCLONE, *flags, *words], env=env, capture_output=True, text=True, timeout=80, check=False)
    say(f"rclone {words[0]} exits with {done.returncode}, and the folder has", found := os.listdir(folder))
    return found


rclone("copy", cluster.file("master.mov", os.urandom(3_000_000)), ":crypt:")
rclone("sync", ":crypt:master.mov", folder) or give_up("the first run has failed")
names = cluster.named("node")[:5]
[cluster.signal(it, signal.SIGKILL) for it in names]
time.sleep(1)
for name in names:
    shutil.rmtree(data := cluster.process(name)["data_dir"])
    os.mkdir(data)
cluster.start(*names)
soon(lambda: "Lost" in cluster.run("status").stdout, 80) or give_up("the loss is not reported")
time.sleep(3)
verdict([] if rclone("sync", ":crypt:master.mov", folder) else ["sync has deleted the last good copy"])
