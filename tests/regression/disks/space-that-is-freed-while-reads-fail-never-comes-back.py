#!/usr/bin/env python3
"""On flash, what a node replaces or deletes while its log can't be read keeps its space for ever.

For ten seconds reads of one node's log give EIO, and no stored byte changes. Meanwhile `fsck` meets its slivers, so they are healed.
CASE=delete   the blobs are deleted meanwhile instead
HOW=garbage FILES='*'   another fault, as faultfs.c's `lie`
CONTROL=1     the same fault, just before that
"""
import json, os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Disk, Fleet

isolate()
E = os.environ.get
deletes = E("CASE") == "delete"
F = Fleet("--shards", 4, "--tolerate", 1, "--dead-after", "8s", "--delete-after", "1s", "--auto-epoch", "never")
disk = Disk(F, "victim")
for name in "victim", "a", "b", "c":
    F.add(name)
F.found()
F.must("retention", "--grace", "1s")
F.preload(30, 2_000_000)
time.sleep(3)
stored = lambda: F.nodes()["victim"]["stored_bytes"]
show = lambda when: say(f"{when}: the node stores {stored() / 1e6:.0f} MB, in {disk.used() / 1e6:.0f} MB of its disk")
before = disk.used()
show("at first")
disk.set("lie", f"{E('HOW', 'eio')} 0 {1 << 60} {E('FILES', 'log-*')}")
if CONTROL:
    time.sleep(1), disk.clear("lie")
if deletes:
    [F.http("DELETE", "/v1/blobs/" + id) for id in F.blobs]
    F.until(lambda _: not stored(), 15)
else:
    F.must("fsck", "--detach"), time.sleep(10)
disk.clear("lie")
F.until(lambda status: status["margin_shards"] == 1, 30, "the node did not heal")
show("the disk works again")


def comes_back():
    end = time.time() + 12
    while time.time() < end:
        if disk.used() < (0 if deletes else before) + before / 4:
            return True
        code, body = F.put(1000)
        code == 201 and F.http("DELETE", "/v1/blobs/" + json.loads(body)["id"])
        time.sleep(0.2)


if comes_back():
    show("right"), sys.exit(0)
F.kill("victim", signal.SIGTERM), F.start("victim"), F.joined(["victim"])
F.must("epoch", "advance", "--wait")
say("after a restart and a change, fsck says:", F.cli("fsck")[1])
[F.http("DELETE", "/v1/blobs/" + id) for id in F.blobs]
deletes = True
is_back = comes_back()
show("BUG: it came back only with a restart" if is_back else "BUG: even with every blob deleted")
say("warnings:", F.status()["warnings"])
sys.exit(1)
