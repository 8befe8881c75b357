#!/usr/bin/env python3
"""One node's hard disk is 84% full, and its slice files are really ruined while it is stopped. Its index is spared. That is within f.

This is aside-2 on the grid. The disk has room for a second copy of two slices, but not of its five in one volume, which a decode sends it.
CONTROL=1   the same rot, on a disk that is 40% full
INDEX=1     its index, checkpoint and log are ruined too, which is the worse fault
"""
import glob
import os
import shutil
import signal
import subprocess
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
E = os.environ.get
F = Fleet("--code", E("CODE", "grid"), "--shards", 20, "--tolerate", 5, "--dead-after", "60s", "--auto-epoch", "never", "--delete-after", E("DELAY", "5s"), disk="hdd")
F.add("a", tmpfs="400m"), [F.add(name) for name in "bcd"]
F.found()
F.preload(100, 2_000_000)
data, is_whole = F.data("a"), lambda status: status["margin_shards"] == 5
# Healing an empty disk puts everything in slice files, as time would.
F.kill("a", signal.SIGTERM), F.wipe("a"), F.start("a"), time.sleep(3)
F.until(is_whole, 40, "it did not heal an empty disk")
F.kill("a", signal.SIGTERM)
size = int(shutil.disk_usage(data).used / (0.4 if CONTROL else float(E("FILL", 0.84))))
subprocess.run(["mount", "-o", f"remount,size={size}", data], check=True)
for pattern in ["slice-*"] + ["index-*", "checkpoint-*", "wal-*"] * bool(E("INDEX")):
    for path in glob.glob(f"{data}/{pattern}"):
        with open(path, "r+b") as file:
            file.write(bytes(os.path.getsize(path)))
full = lambda: f"{shutil.disk_usage(data).used / shutil.disk_usage(data).total:.0%} full"
say("the files are ruined, and the disk is", full())
F.start("a"), time.sleep(3)
end = time.time() + int(E("WAIT", 65))
while time.time() < end:
    if F.until(is_whole, 5) and F.cli("fsck", timeout=15)[0] == 0:
        say("right: it has healed, and is", full()), sys.exit(0)
say("the disk is", full(), "and the margin", F.status()["margin_shards"], "; fsck:", F.cli("fsck", timeout=15)[1].splitlines()[0])
say("BUG: rot within f isn't healed")
sys.exit(1)
