#!/usr/bin/env python3
"""A full fleet deletes nearly all its bytes, and stays full until --delete-after is over.

The fleet has many small blobs, which are kept, and some large ones, which are deleted.
CONTROL=1 has no small blobs.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up
from change_rig import LARGE, fill_up, show, small_fleet

os.environ.setdefault("CODE", "redstuff")  # The figures below are that code's.

F = small_fleet()
if not CONTROL:
    F.preload(600, 2_000)
small = set(F.blobs)
first, code, body = fill_up(F, 40)
if code != 503 or b"full" not in body:
    give_up(f"{code} {body}")
show(F, f"full after {first} large blobs")
F.must("rm", *(set(F.blobs) - small))
F.until(lambda status: status["blobs"] == len(small), 30, "the blobs were not deleted")
time.sleep(30)
show(F, "30 s after every large blob has been deleted")
second, code, body = fill_up(F, first // 2)
if code != 201:
    time.sleep(30)
    code, body = F.put(LARGE)
show(F, f"after {second} more large blobs, an upload got {code} {body[:170] if code != 201 else ''}")
sys.exit(1 if code != 201 else 0)
