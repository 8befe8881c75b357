#!/usr/bin/env python3
"""`epoch advance --supersede` leaves over f shards on dead newcomers, exits with 0, and uploads stay refused.

Two nodes of ten are being replaced. Their successors, on one new machine, die. The leavers are well. The operator does as `status` says.
CONTROL=1 has two spare nodes, which the plan can use.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 120, "--tolerate", 12, "--dead-after", "3s", "--auto-epoch", "never")
for i in range(10):
    F.add(f"n{i}")
F.found()
F.preload(10, 1_000_000)
F.add("new0"), F.add("new1"), F.joined(["new0", "new1"])
F.must("repair-rate", "20KB"), F.must("retire", "n0", "n1"), F.must("epoch", "advance")
F.kill("new0"), F.kill("new1")
F.must("repair-rate", "auto")
if CONTROL:
    F.add("spare0"), F.add("spare1"), F.joined(["spare0", "spare1"])
time.sleep(8)
say("status:\n" + F.must("status").split("NODE ")[0])
say("plan:", *F.cli("epoch", "plan"))
code, out = F.cli("epoch", "advance", "--supersede")
say(f"epoch advance --supersede: exit {code}: {out}")
time.sleep(5)
upload = F.put(1000)[0]
status = F.status()
say(f"an upload gets {upload}; waiting for: {status['change'] and status['change']['waiting_for']}; warnings: {status['warnings']}")
is_told = code != 0 or any("room" in it or "undo" in it for it in status["warnings"] + [out])
if upload != 201:
    F.must("retire", "--undo", "n0", "n1"), F.must("epoch", "advance", "--supersede"), time.sleep(1)
    say("after `retire --undo`, which nothing suggests, and another advance:", F.put(1000)[0])
sys.exit(1 if upload != 201 and not is_told else 0)
