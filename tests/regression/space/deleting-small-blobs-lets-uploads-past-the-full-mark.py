#!/usr/bin/env python3
"""After many small blobs have been deleted, a fleet takes uploads far past 80%, and then has no room to replace a node.

CONTROL=1 uploads and deletes no small blobs.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, say
from change_rig import fill_up, show, small_fleet

os.environ.setdefault("CODE", "redstuff")  # The figures below are that code's.

F = small_fleet(11, "91MB")
if not CONTROL:
    F.preload(600, 2_000)
    F.must("rm", *F.blobs)
    F.until(lambda status: status["blobs"] == 0, 30, "the blobs were not deleted")
    F.blobs.clear()
count, code, body = fill_up(F, 27)
time.sleep(5)
status = show(F, f"after {count} large blobs, none of which has been deleted")
say("warnings:", status["warnings"])
more, code, body = fill_up(F, 12)
if code != 503 or b"full" not in body:
    give_up(f"{code} {body}")
status = show(F, f"the first refusal comes after {count + more}")
F.kill("n0")
time.sleep(12)
code, out = F.cli("retire", "n0")
say(f"one node of 11 has died; `retire` exits with {code}: {out}")
sys.exit(1 if status["fill"] > 0.86 or code else 0)
