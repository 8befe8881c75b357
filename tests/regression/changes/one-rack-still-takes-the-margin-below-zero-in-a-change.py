#!/usr/bin/env python3
"""In a like-for-like change, the loss of one rack of ten takes the margin below zero, with no warning.

Ten equal racks of two nodes, default n and f. One node in rack-0 and one in rack-1 are each replaced
by a new node in the same rack. While the change runs, rack-0 is put in maintenance, and switched off.
It is handoff-4's own script, but looks for 25 s longer.
CONTROL=1 does that after the change has finished.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--code", os.environ.get("CODE", "redstuff"), "--dead-after", "3s", "--auto-epoch", "never")
# Which newcomer succeeds which leaver goes by the order in which the nodes first joined.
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
F.must("repair-rate", "auto" if CONTROL else "30KB")
F.must("epoch", "advance", *(["--wait"] if CONTROL else []))
time.sleep(3)
before = F.status()
say(f"changing: {before['changing']}, margin {before['margin_shards']}, warnings {before['warnings']}")
say("\n" + F.must("nodes", "--rack", "rack-0"))
code, out = F.cli("maintenance", "--rack", "rack-0", "--for", "10m")
say(f"maintenance --rack rack-0: exit {code}: {out}")
for name in ("r0-a", "r0-b", "r0-new"):
    F.kill(name)
time.sleep(6)
say("after 6 s, where the old script looks: margin", F.status()["margin_shards"])
after = F.until(lambda it: it["margin_shards"] < 0, 25) or F.status()
say(f"without rack-0: margin {after['margin_shards']}, warnings {after['warnings']}")
say(f"reads {F.read_all()}, an upload {F.put(1000)[0]}")
was_warned = any("domain" in warning for warning in before["warnings"])
sys.exit(1 if after["margin_shards"] < 0 and not was_warned else 0)
