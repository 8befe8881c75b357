#!/usr/bin/env python3
"""A full fleet is doubled, as `status` advises, and still refuses every upload.

Ten machines, each a failure domain with one node, are filled until uploads are refused. Five of them
get two more disks each. CONTROL=1 gives each of the ten one more disk.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--auto-epoch", "never")
for i in range(10):
    F.add(f"s{i}-0", domain=f"s{i}", capacity="30MB")
F.found()
F.preload(88, 1_000_000)
time.sleep(4)
F.preload(1, int(88_000_000 * (0.85 / F.status()["fill"] - 1)))  # Well past the mark, since a change frees a little.
F.until(lambda _: F.put(100)[0] == 503, 20, "the fleet did not fill up")
say(f"fill {F.status()['fill']:.3f}, warnings {F.status()['warnings']}")
new = [(i, 1) for i in range(10)] if CONTROL else [(i, disk) for i in range(5) for disk in (1, 2)]
for i, disk in new:
    F.add(f"s{i}-{disk}", domain=f"s{i}", capacity="30MB")
F.joined([f"s{i}-{disk}" for i, disk in new])
said = F.must("epoch", "plan") + "\n" + F.must("epoch", "advance", "--wait")
say(said)
works = F.until(lambda _: F.put(100)[0] == 201, 25)
status = F.status()
used = sum(node["stored_bytes"] - node["condemned_bytes"] for node in status["nodes"]) / sum(node["capacity"] for node in status["nodes"])
say(f"uploads work: {bool(works)}; {used:.0%} of the capacity is used; warnings {status['warnings']}")
explained = any(word in said + " ".join(status["warnings"]) for word in ("domain", "rack"))
sys.exit(0 if works or explained else 1)
