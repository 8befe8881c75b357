#!/usr/bin/env python3
"""During one start, reads of the newest segment give what those blocks had a few seconds earlier, as a stale cache or mirror does.
No stored byte changes, and the fault ends after 4 s, far within --delete-after. It strikes every node. Every blob must come back.

KIND=flash or hdd.   CONTROL=1: the same blocks read as garbage instead."""
import glob, os, shutil, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Disk, Fleet

isolate()
KIND = os.environ.get("KIND", "flash")
F = Fleet("--shards", 4, "--tolerate", 1, "--auto-epoch", "never", "--dead-after", "600s", disk=KIND)
disks = {name: Disk(F, name, "1500m") for name in "abcd"}
[it.set("keep") for it in disks.values()]
[F.add(name) for name in disks]
F.found()
newest = lambda disk: max(glob.glob(disk.backing + "/[wl][ao][lg]-*"))


def is_recycled(disk, seen={}):
    for it in sorted(glob.glob(disk.backing + "/wal-*")):
        first = seen.setdefault((disk, os.stat(it).st_ino), it)
    return first != it


if KIND == "hdd":
    any(F.put(6_000_000) and all([is_recycled(it) for it in disks.values()]) for _ in range(100)) or give_up("no segment was recycled")
    F.put(1000), time.sleep(1)
    [shutil.copy(newest(it), it.control) for it in disks.values()]
else:
    time.sleep(6)  # What the speed test has cut off is the blocks' earlier content.
    all(glob.glob(it.control + "/log-*") for it in disks.values()) or give_up("no speed test")
[it.clear("keep") for it in disks.values()]
F.blobs = {}
F.preload(3, 50_000), time.sleep(.5)
say("three blobs are acknowledged, and read:", F.read_all())
[F.kill(it) for it in disks]
sizes = lambda: [os.stat(it).st_blocks // 2 if os.path.exists(it) else "deleted" for it in segments]
segments = [newest(it) for it in disks.values()]
say("the segments take", sizes(), "KB")
for disk, segment in zip(disks.values(), segments):
    disk.set("lie", f"garbage 0 {1 << 60} {os.path.basename(segment)}") if CONTROL else disk.set("stale")
[F.start(it) for it in disks], time.sleep(4)
[it.clear(fault) for it in disks.values() for fault in ("lie", "stale")]
say("reads are right again; the segments take", sizes(), "KB")
for attempt in "", " after a restart":
    end = time.time() + 12
    while set(reads := F.read_all()) != {200} and time.time() < end:
        time.sleep(1)
    say(f"reads{attempt} give", reads)
    if set(reads) == {200}:
        sys.exit(0)
    if KIND == "hdd" and not attempt:
        wanted = dict(F.blobs)
        [F.put(6_000_000) for _ in range(20)]
        F.blobs = wanted
        say("after 120 MB of uploads the segments take", sizes(), "KB")
    [F.kill(it, signal.SIGTERM) for it in disks], [F.start(it) for it in disks]
sys.exit(1)
