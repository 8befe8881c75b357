#!/usr/bin/env python3
"""On flash, a segment of the log that was set aside comes back only if the disk has room for a second copy of all of it.

Four nodes, 60% full, start while reads of all but their identity and edits give zeros. After 3 s the disks work, with no byte changed.
CONTROL=1   the same fault, on disks that are a third full
DELETE=1    at the end every blob is deleted, in place of adding nodes
"""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Disk, Fleet

isolate()
F = Fleet("--shards", 4, "--tolerate", 1, "--dead-after", "4s", "--auto-epoch", "never", "--delete-after", "20s")
disks = {name: Disk(F, name, "150m" if CONTROL else "80m") for name in "abcd"}
[F.add(name) for name in disks]
F.found()
F.preload(30, 2_000_000)
show = lambda when: say(f"{when}: reads {F.read_all()}, an upload {F.put(1000)[0]}, MB on the disks {[it.used() // 10**6 for it in disks.values()]}")
show("at first")
for name, disk in disks.items():
    F.kill(name, signal.SIGTERM), disk.set("lie", f"zeros 0 {1 << 60} !(identity*|edits*)"), F.start(name)
F.joined(disks), time.sleep(2)
[disk.clear("lie") for disk in disks.values()]
is_whole = lambda status: status["margin_shards"] == 1 and not status["changing"]
if F.until(is_whole, 30) and set(F.read_all()) == {200}:
    show("right"), sys.exit(0)
show("30 s after the fault")
say("\n".join(F.status()["warnings"])[:900])
if os.environ.get("DELETE"):
    F.must("retention", "--grace", "1s")
    [F.http("DELETE", "/v1/blobs/" + id) for id in F.blobs]
    time.sleep(60), F.blobs.clear(), show("60 s after every blob was deleted")
else:
    new = [f"new{i}" for i in range(8)]
    [F.add(name) for name in new]
    F.joined(new), F.must("epoch", "advance", "--supersede")
    F.until(is_whole, 40)
    show("with eight more nodes, and a change")
    say("\n".join(F.must("status").splitlines()[:6]))
say("BUG: it did not come back by itself")
sys.exit(1)
