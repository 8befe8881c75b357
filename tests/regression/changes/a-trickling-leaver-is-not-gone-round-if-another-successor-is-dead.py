#!/usr/bin/env python3
"""handoff-2 again: a leaver that trickles is never gone round if another leaver's successor has died.

Ten nodes, each with f shards. Two are replaced. One successor dies (f in the new committee). The other's
leaver freezes on and off (f in the old one). CONTROL=1 freezes that leaver for good.
"""
import json, os, signal, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--code", os.environ.get("CODE", "redstuff"), "--auto-epoch", "never")
for i in range(10):
    F.add(f"node-{i}")
    F.joined([f"node-{i}"])
F.found()
F.preload(40, 4_000_000)
for name in ("new-0", "new-1"):
    F.add(name)
    F.joined([name])
time.sleep(2)
F.must("repair-rate", F.nodes()["node-0"]["stored_bytes"] // 20)  # So T is about 20 s.
F.must("retire", "node-0", "node-1")
bound = json.loads(F.must("epoch", "plan", "--json"))["bound_seconds"]
F.must("epoch", "advance")
began = time.time()
if not os.environ.get("ALIVE"):
    F.kill(os.environ.get("DIES", "new-1"))


def freeze():
    for _ in range(200):
        F.signal("node-0", signal.SIGSTOP)
        time.sleep(1000 if CONTROL else 3)
        F.signal("node-0", signal.SIGCONT)
        time.sleep(0.3)


threading.Thread(target=freeze, daemon=True).start()
while time.time() - began < bound + float(os.environ.get("MORE", 10)):
    status = F.status()
    if not status["changing"]:
        break
    last = status["change"]
    time.sleep(0.5)
change = status["changes"][-1]
took = change["took_seconds"] or time.time() - began
say("\n" + F.must("nodes"))
say(f"the plan said at most {bound:.1f} s; the change took {took:.1f} s (still running: {status['changing']}), and gave up on {change['gave_up_on']}")
say(f"copied {last['copied_bytes']}, rebuilt {last['rebuilt_bytes']}; margin {status['margin_shards']}; warnings {status['warnings']}")
sys.exit(1 if took > bound + 2 else 0)
