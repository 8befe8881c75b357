#!/usr/bin/env python3
"""A folder has two empty files. One is overwritten between the listing of `get -r` and its download.
The command says that it has moved to the other, leaves it out, and exits with 75. CONTROL=1: the other is not empty."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from gate_rig import in_turn
from sites_rig import *

cluster, s3 = site()
s3.put_object(Bucket="reels", Key="done", Body=b"yes" if CONTROL else b"")
s3.put_object(Bucket="reels", Key="render.log", Body=b"")
steps = [("key=render.log", lambda: s3.put_object(Bucket="reels", Key="render.log", Body=b"frame 1"))]
code = run(cluster, "get", "-r", "s3://reels", "-o", cluster.work + "/out", "--endpoint", in_turn(cluster, steps))
steps and give_up("the file was not overwritten")
is_right = code == 0 and Path(cluster.work, "out/render.log").exists()
verdict([] if is_right else [f"nothing was renamed, but get -r exits with {code}"])
