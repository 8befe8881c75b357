#!/usr/bin/env python3
"""One slow disk among the nodes that stay sets the speed of every rebuild, though the others have enough.

Twenty nodes with 5 shards each, and f = 20. One is dead and is replaced, and the disk of another reads slowly.
CONTROL=1 has that disk at full speed. CONTROL=dead has its node dead, which is the worse fault.
DEAD=3 replaces three, and CODE=grid has the other code. TO_THE_END=1 also waits for the change to give up, and for the rebuild.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Disk, Fleet

isolate()
E = os.environ.get
F = Fleet("--shards", 100, "--tolerate", 20, "--dead-after", "3s", "--auto-epoch", "never", "--repair-rate", "2MB", "--code", E("CODE", "redstuff"))
disk = Disk(F, "slow")
F.add("slow"), F.joined(["slow"])
for i in range(19):
    F.add(f"n{i}")
F.found()
F.preload(300, 300_000)
dead = ["n7", "n11", "n16"][:int(E("DEAD", 1))]
for name in dead:
    F.add("new-" + name), F.joined(["new-" + name])
for name in dead:
    F.kill(name), F.must("retire", name)
if E("CONTROL") == "dead":
    F.kill("slow")
elif not CONTROL:
    disk.set("arm")
    disk.set("slow", E("SPEED", 200_000))
time.sleep(5)
F.must("epoch", "advance")
began, bound = time.time(), F.status()["changes"][-1]["bound_seconds"]
healed = lambda status: not any(it["unready_slices"] for it in status["nodes"] if it["name"] != "slow")
status = F.until(healed, bound + 2)
say(f"the bound is {bound:.0f} s. After {time.time() - began:.0f} s:\n" + "\n".join(F.must("status").splitlines()[:8]))
if status:
    say("right: every sound node is ready"), sys.exit(0)
if not E("TO_THE_END"):
    say("BUG: a sound successor is not ready by the bound"), sys.exit(1)
F.until(lambda status: not status["changing"], 2 * bound)
say("the change gave up on", F.status()["changes"][-1]["gave_up_on"], "and the margin is", F.status()["margin_shards"])
F.until(healed, 6 * bound)
say(f"BUG: the sound nodes were ready after {time.time() - began:.0f} s")
sys.exit(1)
