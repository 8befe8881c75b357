#!/usr/bin/env python3
"""A gateway's disk is full at its first download, and has room again a second later. Downloads from 8 s before a later crash are
then not in `reads`, with no GAP. CONTROL=1 leaves the disk empty."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from overload_rig import fleet, s3_for

isolate()
disk = tempfile.mkdtemp()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,nr_inodes=200", "state", disk], check=True)
os.environ["XDG_STATE_HOME"] = disk
F = fleet(nodes=5, shards=10, tolerate=2)
s3 = s3_for(F)
s3.must("PUT", "/reels")
for n in range(21):
    s3.must("PUT", f"/reels/{n}.mov", os.urandom(1000))
ada = s3_for(F, "ada", "read")


def restart():
    F.start("gateway0")
    F.status()
    return time.time()


F.kill("gateway0", signal.SIGTERM)
subprocess.run(f"rm -rf {disk}/shardtide/*.reads", shell=True, check=True)  # As on a new machine.
started = restart()
os.mkdir(f"{disk}/other")
if not CONTROL:
    subprocess.run(f"cd {disk}/other; cat /dev/zero > big; touch $(seq 300)", shell=True, capture_output=True, check=False)
s3.must("GET", "/reels/20.mov")
time.sleep(1)
subprocess.run(["rm", "-r", f"{disk}/other"], check=True)

say("the fault is over")
time.sleep(started + 64 - time.time())  # A gateway saves every 30 s.
for n in range(20):
    ada.must("GET", f"/reels/{n}.mov")
time.sleep(8)
F.kill("gateway0")
restart()
s3.must("GET", "/reels/20.mov")
lines = [json.loads(it) for it in F.must("reads", "--by", "ada", "--json").splitlines()]
gaps = sum("gap" in it for it in lines)
say(f"`reads --by ada` has {len(lines) - gaps} of her 20 downloads, and {gaps} gaps")
if not F.must("reads", "--by", "admin", "--json"):
    give_up("no read at all is recorded")
verdict([] if len(lines) - gaps == 20 or gaps else ["her downloads are missing, and nothing says so"])
