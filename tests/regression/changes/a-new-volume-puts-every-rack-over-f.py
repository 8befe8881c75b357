#!/usr/bin/env python3
"""A change that adds a volume while one of n/f like racks is in maintenance gives up the limit of f shards a rack.

Ten like racks each get a third node. One rack is in maintenance for the change, as for a reboot. Afterwards another rack loses power.
CONTROL=1 ends the maintenance before the change.
"""
import os, sys
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 200, "--tolerate", 20, "--dead-after", "5s", "--auto-epoch", "never")
racks = range(10)
for r in racks:
    for i in range(2):
        F.add(f"r{r}-{i}", domain=f"rack-{r}")
F.found()
F.preload(10, 100_000)
for r in racks:
    for i in (2, 3):
        F.add(f"r{r}-{i}", domain=f"rack-{r}")
F.joined([f"r{r}-{i}" for r in racks for i in (2, 3)])
F.until(lambda status: status["margin_shards"] == 20, 30, "the margin is not whole")
F.must("maintenance", "--rack", "rack-0", "--for", "10m")
if CONTROL:
    F.must("maintenance", "--rack", "rack-0", "--end")
say("warnings:", F.status()["warnings"], "\n" + F.must("epoch", "plan"))
F.must("epoch", "advance", "--wait")
F.must("maintenance", "--rack", "rack-0", "--end")
say("after the change:", F.status()["warnings"])
worst = max(racks, key=lambda r: sum(n["shards"] for n in F.nodes().values() if n["domain"] == f"rack-{r}"))
warning = [w for w in F.status()["warnings"] if "failure domain" in w]
rack = warning[0].split("failure domain ")[1].split(":")[0] if warning else "rack-1"
for name, node in F.nodes().items():
    if node["domain"] == rack:
        F.kill(name)
with ThreadPoolExecutor(10) as pool:
    answers = list(pool.map(lambda _: F.put(1000), range(30)))
refused = [body for code, body in answers if code != 201]
say(f"with {rack} off, {len(refused)} of 30 uploads are refused", refused[:1])
sys.exit(1 if refused else 0)
