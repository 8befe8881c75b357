#!/usr/bin/env python3
"""A change reads back stripes that have been dropped, if an earlier upload is unfinished, and is late with no failure.

One part of an upload is saved, and the rest never comes. Then a file that the cluster has is uploaded again and again.
CONTROL=1 leaves the part out.
"""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--code", os.environ.get("CODE", "redstuff"), "--dead-after", "3s", "--auto-epoch", "never")
for i in range(10):
    F.add(f"n{i}")
F.found()
data = os.urandom(4_000_000)
F.http("PUT", "/v1/blobs", data)[0] == 201 or give_up("no upload")
time.sleep(2)
live = F.nodes()["n0"]["stored_bytes"]
if not CONTROL:
    F.http("PUT", f"/v1/uploads/{'ab' * 32}/parts/1", os.urandom(1024))[0] == 204 or give_up("no part")
for _ in range(40):
    F.http("PUT", "/v1/blobs", data)[0] == 200 or give_up("no duplicate")
time.sleep(10)
F.must("repair-rate", live // 2)  # So T is 2 s.
bound = json.loads(F.must("epoch", "plan", "--json"))["bound_seconds"]
F.must("epoch", "advance")
began, shown = time.time(), False
while (status := F.status())["changing"] and time.time() - began < bound + 5:
    if status["change"]["late"] and not shown:
        shown = not say(status["warnings"])
    time.sleep(0.5)
if any(node["fault"] for node in status["nodes"]):
    give_up("a node has failed")
took = status["changes"][-1]["took_seconds"] or time.time() - began
say(f"the plan said at most {bound:.1f} s; the change took {took:.1f} s, and gave up on {status['changes'][-1]['gave_up_on']}")
sys.exit(1 if took > bound + 2 else 0)
