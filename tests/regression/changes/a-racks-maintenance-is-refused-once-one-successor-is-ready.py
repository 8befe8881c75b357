#!/usr/bin/env python3
"""handoff-4 again, once one of the two successors has finished before the other.

Ten like racks of two nodes. One node of rack-0 and one of rack-1 are replaced. The newcomer of rack-1 stands
still for a moment, so that the newcomer of rack-0 is ready first. Then rack-0 is put in maintenance.
CONTROL=1 asks while neither is ready.
"""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--dead-after", "20s", "--auto-epoch", "never")
for rack in reversed(range(10)):
    for disk in "ab":
        F.add(f"r{rack}-{disk}", domain=f"rack-{rack}")
    F.joined([f"r{rack}-a", f"r{rack}-b"])
F.found()
F.preload(20, 1_000_000)
for rack in (0, 1):
    F.add(f"r{rack}-new", domain=f"rack-{rack}")
F.joined(["r0-new", "r1-new"])
F.must("retire", "r0-a", "r1-a")
F.must("repair-rate", "30KB" if CONTROL else "300KB")
F.must("epoch", "advance")
if not CONTROL:
    while F.nodes()["r0-new"]["unready_slices"]:
        F.signal("r1-new", signal.SIGSTOP); time.sleep(1.5)
        F.signal("r1-new", signal.SIGCONT); time.sleep(0.2)
    F.must("repair-rate", "3KB")
time.sleep(3)
before = F.status()
say(f"changing: {before['changing']}, margin {before['margin_shards']}, warnings {before['warnings']}")
say("\n" + F.must("nodes", "r0-a", "r0-b", "r0-new", "r1-a", "r1-new"))
if not before["changing"] or before["margin_shards"] != 100:
    give_up("not changing at full margin")
code, out = F.cli("maintenance", "--rack", "rack-0", "--for", "10m")
say(f"maintenance --rack rack-0: exit {code}: {out}")
sys.exit(1 if code else 0)
