#!/usr/bin/env python3
"""`stat` lists 100 of a blob's 150 names, with no word of the rest. CONTROL=1 gives it 50."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
import re
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10")
s3, names = cluster.client(), 50 if CONTROL else 150
s3.must("PUT", "/reels")
for number in range(names):
    blob = s3.must("PUT", f"/reels/{number}/leader.mov", b"the same leader").headers["x-shardtide-content-id"]
said = cluster.run("stat", blob)
said.returncode == 0 or give_up(said.stderr)
shown = said.stdout.count("s3://reels/")
rest = [line for line in (said.stdout + said.stderr).splitlines()[1:] if not re.search("s3://reels/|certified|checked", line)]
print(f"{shown} of {names} names are shown; other lines: {rest}")
verdict([f"{names - shown} names are left out in silence"] if shown < names and not rest else [])
