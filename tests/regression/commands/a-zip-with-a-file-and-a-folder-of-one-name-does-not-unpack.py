#!/usr/bin/env python3
"""An empty object `day` marks the folder `day/`, as some tools leave it. The ZIP gets 200, and no file of that folder can be unpacked.
CONTROL=1 marks it with `day/`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import unpack
from token_rig import CONTROL, Cluster, verdict

cluster = Cluster()
s3 = cluster.boto()
s3.create_bucket(Bucket="reels")
files = {"day/" if CONTROL else "day": b"", "day/a.mov": b"first take", "day/b.mov": b"second take"}
for name, content in files.items():
    s3.put_object(Bucket="reels", Key="shoot/" + name, Body=content)

answer, unpacked = unpack(cluster, "shoot/")
if answer.status == 400 and not CONTROL:  # As for other keys that can't be files.
    verdict([])
verdict([f"{name} can't be unpacked" for name, content in files.items() if content and content not in unpacked])
