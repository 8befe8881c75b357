#!/usr/bin/env python3
"""A master that came through S3 in parts, with a checksum, is lost. `put --to` of the same file restores it, with
another ETag and no checksum. With CONTROL=1 it is not lost, and the same command keeps both.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from loss_rig import lose_all
from sites_rig import CONTROL, must, site, verdict


def facts():
    head = s3.head_object(Bucket="reels", Key=file.name, ChecksumMode="ENABLED")
    return {name: head.get(name) for name in ("ETag", "ChecksumSHA256")}


cluster, s3 = site()
file = Path(cluster.work, "master.mov")
file.write_bytes(os.urandom(9 << 20))
s3.upload_file(str(file), "reels", file.name, {"ChecksumAlgorithm": "SHA256"})
before = facts()
if not CONTROL:
    lose_all(cluster)
must(cluster, "put", str(file), "--to", "s3://reels/", "--retry-for", "90s")
verdict([f"{name} was {before[name]}, and is {now}" for name, now in facts().items() if now != before[name]])
