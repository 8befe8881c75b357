#!/usr/bin/env python3
"""On exFAT, `get -r` fetches one camera's CLIP.MOV, and a second run another's clip.mov into the same folder. Both
exit with 0, and the first file is gone. CONTROL=1: the names differ in more than case."""

import atexit
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

cluster, s3 = site()
os.chdir(cluster.work)
sh = lambda line: subprocess.run(line, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
device = sh("truncate -s 64m image && mkfs.exfat image >/dev/null && mkdir card && losetup -f --show image")
atexit.register(subprocess.run, f"umount -l card; losetup -d {device}", shell=True)
sh(f"mount.exfat-fuse {device} card >/dev/null")
files = {"a/CLIP.MOV": os.urandom(1000), "b/other.mov" if CONTROL else "b/clip.mov": os.urandom(2000)}
codes = []
for key, data in files.items():
    s3.put_object(Bucket="reels", Key=key, Body=data)
    codes.append(run(cluster, "get", "-r", "s3://reels/" + key[:2], "-o", "card/out"))
codes[0] == 0 or give_up("the first run failed")
found = {it.name: it.read_bytes() for it in Path("card/out").iterdir()}
verdict([] if files["a/CLIP.MOV"] in found.values() else [f"the runs exit with {codes}, and the folder has only {list(found)}"])
