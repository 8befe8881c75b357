#!/usr/bin/env python3
"""An empty file, such as a render's `done` marker, gets a new date and is saved again. `get -r` into the earlier copy
exits with 0, and leaves the old date. CONTROL=1: the file has one byte."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

cluster, _ = site()
os.chdir(cluster.work)
os.mkdir("render")
Path("render/done").write_bytes(b"x" if CONTROL else b"")
for date in 1600000000, 1700000000:
    os.utime("render/done", (date, date))
    must(cluster, "put", "-r", "render", "--to", "s3://reels/")
    must(cluster, "get", "-r", "s3://reels", "-o", "copy")
found = os.stat("copy/done").st_mtime
verdict([] if found == date else [f"the copy has the date {found}, and its object {date}"])
