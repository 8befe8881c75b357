#!/usr/bin/env python3
"""A bucket has the object `show.bin`. Debian's rclone copies a folder to the new prefix `show/`, twice. It must succeed, since nothing is
lost or away, and no `crypt` is in use. CONTROL=1 calls the object `show.mov`."""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, say, site, value, verdict

RCLONE = "/usr/bin/rclone"
os.access(RCLONE, os.X_OK) or give_up("no rclone of Debian's")
cluster, s3 = site()
s3.put_object(Bucket="reels", Key="show.mov" if CONTROL else "show.bin", Body=b"a disc image")
folder = Path(cluster.work, "show")
folder.mkdir()
(folder / "take").write_bytes(b"a take")
remote = {"TYPE": "s3", "PROVIDER": "Other", "ENV_AUTH": "true", "ENDPOINT": cluster.s3[0]}
env = cluster.env() | {f"RCLONE_CONFIG_SITE_{name}": it for name, it in remote.items()}
for _ in range(2):
    done = subprocess.run([RCLONE, "copy", folder, "site:reels/show"], env=env, capture_output=True, text=True, check=False)
    say("rclone exits with", done.returncode, done.stderr[-300:])
verdict(["the folder can't be saved"] * (value(cluster, "show/take") != b"a take"))
