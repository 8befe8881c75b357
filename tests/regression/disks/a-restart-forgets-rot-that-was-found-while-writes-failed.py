#!/usr/bin/env python3
"""One node's disk has rot and takes no writes, as when a file system has met an error. `fsck` finds the rot, and `status` counts the
node as failed. The operator stops the node, makes the disk writable and starts it again. `status` then shows the full margin, though
nothing has been healed, and no repair begins.

CONTROL=1 makes the disk writable with no restart. READ_ONLY=1 uses a read-only mount in place of failing writes."""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import CONTROL, Disk, E, Fleet, give_up, isolate, say, summary, verdict

isolate()
F = Fleet("--code", "grid", "--shards", 20, "--tolerate", 5, "--auto-epoch", "never", "--dead-after", "5s")
disk = None if E("READ_ONLY") and not CONTROL else Disk(F, "a")
F.add("a", tmpfs=None if disk else "300m")
for name in "bcd":
    F.add(name)
F.found()
F.preload(80, 2_000_000)  # Enough for a checkpoint, since a start reads the log's tail.
time.sleep(3)


def restart(how):
    F.kill("a", signal.SIGTERM)
    if disk:
        disk.clear("wfail")
    else:
        subprocess.run(["mount", "-o", f"remount,{how}", F.data("a")], check=True)
    F.start("a")


if disk:
    disk.set("wfail")
for log in Path(disk.backing if disk else F.data("a")).glob("log-*"):
    with log.open("r+b") as file:
        for offset in range(100_000, log.stat().st_size // 3, 1_000_000):
            file.seek(offset)
            file.write(b"rot!")
if not disk:
    restart("ro")
F.until(lambda status: any(it["fault"] == "write_errors" for it in status["nodes"]), 60, "no node has write errors")
code, found = F.cli("fsck")
say(found)
if code != 1 or "blobs: a (" not in found:
    give_up("fsck has not found the rot")

if CONTROL:
    disk.clear("wfail")
else:
    restart("rw")
F.until(lambda status: status["margin_shards"] == 5, 90, "the margin has not come back")
time.sleep(15)
say(summary(F))
margin, (code, found) = F.status()["margin_shards"], F.cli("fsck")
verdict([f"`status` has the full margin, and fsck finds the rot again: {found}"] if margin == 5 and "blobs: a (" in found else [])
