#!/usr/bin/env python3
"""A folder with the file `9:16 cut.mov` can't be downloaded as a ZIP, since `9:` is taken for a drive. CONTROL=1 names it `16:9 cut.mov`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import unpack
from token_rig import CONTROL, Cluster, verdict

cluster = Cluster()
s3 = cluster.boto()
s3.create_bucket(Bucket="reels")
files = {"16:9 cut.mov" if CONTROL else "9:16 cut.mov": b"a cut", "master.mov": b"the master"}
for name, content in files.items():
    s3.put_object(Bucket="reels", Key="shoot/" + name, Body=content)

answer, unpacked = unpack(cluster, "shoot/")
verdict(["the folder can't be downloaded"] * (sorted(unpacked) != sorted(files.values())))
