#!/usr/bin/env python3
"""A full hard disk deletes sound slice files that a start had set aside, though their record can be read again.

Four hard disks have taken the archive over, and the retired nodes are wiped. Another program fills the disks. The nodes restart, and
for 3 s reads of their `wal-*` give zeros. No byte changes. The disks stay full for over `--delete-after`, and then get room.
CONTROL=1   they get room before `--delete-after` has passed
FAULT=none, or FULL=no, leaves that out instead
"""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Disk, Fleet

isolate()
F = Fleet("--shards", 4, "--tolerate", 1, "--dead-after", "4s", "--auto-epoch", "never", "--delete-after", "20s", disk="hdd")
old = [f"old{i}" for i in range(4)]
[F.add(name) for name in old]
F.found()
F.preload(20, 2_000_000)
disks = {name: Disk(F, name, "150m") for name in "abcd"}
[F.add(name) for name in disks]
F.joined(disks), F.must("retire", *old), F.must("epoch", "advance", "--wait")
F.until(lambda status: sum(it["state"] == "retired" for it in status["nodes"]) == 4, 20, "the old nodes did not retire")
[(F.kill(name), F.wipe(name)) for name in old]
F.preload(3, 2_000_000)
files = lambda: [sum(it.startswith("slice") for it in os.listdir(disk.backing)) for disk in disks.values()]
show = lambda when: say(f"{when}: reads {F.read_all()}, slice files {files()}")
show("at first")
for name, disk in disks.items():
    F.kill(name, signal.SIGTERM)
    os.system(f"cat /dev/zero > {disk.backing}/other 2>/dev/null; truncate -s -400K {disk.backing}/other")
    if os.environ.get("FULL") == "no":
        os.truncate(disk.backing + "/other", 0)
    if os.environ.get("FAULT") != "none":
        disk.set("lie", f"zeros 0 {1 << 60} wal-*")
    F.start(name)
F.joined(disks), time.sleep(2)
[disk.clear("lie") for disk in disks.values()]
say("the disks give the right bytes again")
time.sleep(5 if CONTROL else 35)
[os.remove(disk.backing + "/other") for disk in disks.values()]
say("the disks have room")
F.until(lambda status: status["margin_shards"] == 1, 25)
show("then")
if set(F.read_all()) == {200}:
    say("right: every blob is back"), sys.exit(0)
for name in disks:
    F.kill(name, signal.SIGTERM), F.start(name)
F.joined(disks), time.sleep(5)
show("BUG: after another restart")
sys.exit(1 if set(F.read_all()) != {200} else 0)
