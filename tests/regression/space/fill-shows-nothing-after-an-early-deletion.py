#!/usr/bin/env python3
"""Half of the blobs are deleted, and the nodes keep them for `--delete-after`. Something else then fills their disks, so they delete
early. `fill` takes those bytes for still condemned, and falls far below what the other half takes.

CONTROL=1 leaves the disks their room."""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import CONTROL, E, Fleet, give_up, isolate, say, verdict

isolate()
F = Fleet("--code", E("CODE", "grid"), "--shards", 20, "--tolerate", 5, "--auto-epoch", "never", "--delete-after", "1d", disk=E("DISK", "flash"))
for name in "abcd":
    F.add(name, tmpfs="200m")
F.found()
F.must("retention", "--grace", "0s")
F.preload(60, 1_000_000)
F.must("rm", *list(F.blobs)[:30])
F.kill("gateway0", 15), F.start("gateway0")  # That closes its extents.
F.until(lambda status: all(it["condemned_bytes"] > 0.4 * it["stored_bytes"] for it in status["nodes"]), 120, "nothing is condemned")
before = F.nodes()
for name in [] if CONTROL else before:
    with open(f"{F.data(name)}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(F.data(name)).free - 500_000)

lowest, end = 1.0, time.time() + 15
while time.time() < end:
    for name, node in F.nodes().items():
        lowest = min(lowest, node["fill"] / before[name]["fill"])
        if not CONTROL and (free := shutil.disk_usage(F.data(name)).free) > 1_000_000:
            with open(f"{F.data(name)}/filler", "ab") as filler:
                filler.write(bytes(free - 900_000))
    time.sleep(0.02)
if not CONTROL and any(it["condemned_bytes"] > 1_000_000 for it in F.nodes().values()):
    give_up("the nodes have not deleted early")
say(f"at its lowest, a node's fill was {lowest:.0%} of what it had been with more room")
verdict(["fill has fallen far too low"] if lowest < 0.5 else [])
