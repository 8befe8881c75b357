#!/usr/bin/env python3
"""`get -r` skips a file that has the right bytes, though they are only in the page cache, and exits with 0. After a
power cut, here a copy of the disk's image, the file is empty. CONTROL=1: the file wasn't there before."""

import atexit
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

cluster, s3 = site()
os.chdir(cluster.work)
sh = lambda line: subprocess.run(line, shell=True, check=True)
files = {name: os.urandom(1_000_000) for name in ("a.mov", "b.mov")}
for name, data in files.items():
    s3.put_object(Bucket="reels", Key=name, Body=data)
atexit.register(subprocess.run, ["umount", "-lq", "disk", "after"])
sh("truncate -s 64m image && mkfs.ext4 -q image && mkdir disk after && mount -o loop image disk && mkdir disk/out")
CONTROL or Path("disk/out/a.mov").write_bytes(files["a.mov"])
must(cluster, "get", "-r", "s3://reels", "-o", "disk/out")
sh("cp image cut && mount -o loop cut after")
found = {it.name: it.read_bytes() for it in Path("after").glob("out/*")}
verdict([f"after the power cut {name} has {len(found.get(name, b''))} bytes" for name in files if found.get(name) != files[name]])
