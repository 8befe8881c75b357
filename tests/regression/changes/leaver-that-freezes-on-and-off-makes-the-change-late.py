#!/usr/bin/env python3
"""One leaver, with half of f, freezes on and off. Its successor waits for it, where it could rebuild.

20 nodes, default n, f and dead-after. One is replaced. It is frozen for FROZEN seconds at a time,
and runs for AWAKE seconds in between. CONTROL=1 freezes it once and for all.
CODE=grid tries the other code.
"""
import json, os, signal, sys, threading, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
FROZEN, AWAKE = float(os.environ.get("FROZEN", 3)), float(os.environ.get("AWAKE", 0.3))
F = Fleet("--code", os.environ.get("CODE", "redstuff"), "--auto-epoch", "never")
for i in range(20):
    F.add(f"node-{i}")
F.found()
F.preload(60, 4_000_000)
F.add("new")
F.joined(["new"])
time.sleep(2)
F.must("repair-rate", F.nodes()["node-0"]["stored_bytes"] // 20)  # So T is about 20 s.
F.must("retire", "node-0")
bound = json.loads(F.must("epoch", "plan", "--json"))["bound_seconds"]
F.must("epoch", "advance")


def freeze():
    for _ in range(200):
        F.signal("node-0", signal.SIGSTOP)
        time.sleep(1000 if CONTROL else FROZEN)
        F.signal("node-0", signal.SIGCONT)
        time.sleep(AWAKE)


threading.Thread(target=freeze, daemon=True).start()
shown, began = False, time.time()
while time.time() - began < bound + 5:
    status = F.status()
    if any(node["fault"] for node in status["nodes"] if node["name"] != "node-0"):
        give_up("another node has failed")
    if not status["changing"]:
        break
    last = status["change"]
    if last["late"] and not shown:
        shown = True
        say("\n".join(F.must("status").splitlines()[:5]), status["warnings"], "\n" + F.must("nodes", "node-0", "new"))
    time.sleep(0.5)
change = status["changes"][-1]
took = change["took_seconds"] or time.time() - began
say(f"the plan said at most {bound:.1f} s; the change took {took:.1f} s, and gave up on {change['gave_up_on']}")
say(f"copied {last['copied_bytes']}, rebuilt {last['rebuilt_bytes']}; margin {status['margin_shards']}; warnings {status['warnings']}")
sys.exit(1 if took > bound + 2 or change["gave_up_on"] else 0)
