#!/usr/bin/env python3
"""Two racks of five like nodes (n = 4, f = 1) hold 2f shards each, and are 63% full. One node of each is retired, which takes
the others to 79% on average whatever the plan. The planner drops the racks' limit, and one rack's outage makes blobs unreadable.
CONTROL=1   the fleet is 45% full"""
import os, signal, sys, time, types
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import Fleet, request
from concurrent.futures import ThreadPoolExecutor

isolate()
F = Fleet(10, flags=["--shards", 4, "--tolerate", 1, "--auto-epoch", "never", "--stripe-size", "100KB"])
F.domains = dict(zip(F.nodes, "aaaaabbbbb"))
start = F.start
F.start = lambda name, *more: start(name, *more, *["--capacity", "10MB"] * (name in F.nodes))
F.found()
F.cli("retire", F.nodes[0], F.nodes[9])  # Later it would be refused, since it stops uploads.
blobs, goal = [], 0.45 if CONTROL else 0.62
mean = lambda nodes: sum(it["stored_bytes"] for it in nodes) / sum(it["capacity"] for it in nodes)
while mean(F.status()["nodes"]) < goal:
    near = mean(F.status()["nodes"]) > goal - 0.2
    blobs += [F.put(os.urandom(100_000))["id"] for _ in range(8 if near else 12)]
    time.sleep(0.6 if near else 0.1)
time.sleep(2)
def show(when):
    status = F.status()
    say(when, [(it["domain"], round(it["fill"], 2)) for it in status["nodes"]], status["warnings"])
show("before:")
say(F.cli("epoch", "advance", "--wait").stdout)
time.sleep(2)
show("after:")
worst = 0
for rack in "ab":
    off = [it for it in F.nodes[1:9] if F.domains[it] == rack]
    F.stop(*off, how=signal.SIGKILL)
    get = lambda it: request(F.gateways["g0"], F.token, "GET", f"/v1/blobs/{it}", timeout=4)[0] != 200
    bad = sum(ThreadPoolExecutor(32).map(get, blobs[::2]))
    say(f"without rack {rack}, {bad} of {len(blobs[::2])} blobs can't be read")
    worst = max(worst, bad)
    if bad:
        break
    [F.start(it) for it in off]
    F.settle()
    time.sleep(2)
sys.exit(1 if worst else 0)
