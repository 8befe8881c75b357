#!/usr/bin/env python3
"""Yesterday's export is kept as hard links (`cp -al`). An object gets a new date with the same bytes. `get -r` into
today's folder changes the date of yesterday's file too. CONTROL=1: a plain copy."""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

cluster, s3 = site()
os.chdir(cluster.work)
s3.put_object(Bucket="reels", Key="a.mov", Body=b"frames", Metadata={"mtime": "1600000000"})
must(cluster, "get", "-r", "s3://reels", "-o", "yesterday")
subprocess.run(["cp", "-a" if CONTROL else "-al", "yesterday", "today"], check=True)
s3.put_object(Bucket="reels", Key="a.mov", Body=b"frames", Metadata={"mtime": "1700000000"})
must(cluster, "get", "-r", "s3://reels", "-o", "today")
date = os.stat("yesterday/a.mov").st_mtime
verdict([] if date == 1600000000 else [f"a file outside the folder now has the date {date}"])
