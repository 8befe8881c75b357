#!/usr/bin/env python3
"""A change that supersedes another gets a bound that leaves out what the first one has yet to move.

One large node leaves a fleet of small ones. Just after that change has begun, the operator retires
one more small node and supersedes the change. Nothing fails at any time.
CONTROL=1 retires both nodes before one change, and supersedes nothing.
CODE=redstuff tries the other code.
"""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--code", os.environ.get("CODE", "grid"), "--shards", 100, "--tolerate", 33, "--dead-after", "2s", "--auto-epoch", "never")
F.add("large", capacity="2TB")
for i in range(29):
    F.add(f"small-{i}", capacity="100GB")
F.found()
F.preload(60, 1_000_000)
time.sleep(2)
stored = F.nodes()["large"]["stored_bytes"]
F.must("repair-rate", stored // 110)  # So T is about 110 s for the large node.
F.must("retire", "large")
if not CONTROL:
    say("the first plan:\n" + F.must("epoch", "plan"))
    F.must("epoch", "advance")
    time.sleep(1)
F.must("retire", "small-0")
say("the plan:\n" + F.must("epoch", "plan"))
bound = json.loads(F.must("epoch", "plan", "--json"))["bound_seconds"]
F.must("epoch", "advance", *([] if CONTROL else ["--supersede"]))
shown, began = False, time.time()
while time.time() - began < bound + 5:
    status = F.status()
    if any(node["fault"] for node in status["nodes"]):
        give_up("a node has failed")
    if not status["changing"]:
        break
    if status["change"]["late"] and not shown:
        shown = True
        say("\n".join(F.must("status").splitlines()[:5]))
    time.sleep(0.5)
change = status["changes"][-1]
took = change["took_seconds"] or time.time() - began
say(f"the plan said at most {bound:.1f} s; the change took {took:.1f} s, and gave up on {change['gave_up_on']}")
say(f"margin {status['margin_shards']} of {status['tolerate']}; reads {F.read_all()}")
sys.exit(1 if took > bound + 2 or change["gave_up_on"] else 0)
