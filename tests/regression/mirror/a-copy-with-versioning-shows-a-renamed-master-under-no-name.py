#!/usr/bin/env python3
"""The copy has versioning. `mirror --delete` puts a marker on a renamed master's old name before the new one is there.
If it is killed then, the copy shows the master under no name. If the rename is undone during the run, it even says "in step".
CONTROL=1: the copy has no versioning."""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from gate_rig import gate, in_turn
from sites_rig import *

(first, s3), (second, _) = site(), site(versioning=not CONTROL)
wrong = []


def rename(folder, old, new):
    s3.copy_object(Bucket="reels", Key=f"{folder}-{new}", CopySource=f"reels/{folder}-{old}")
    s3.delete_object(Bucket="reels", Key=f"{folder}-{old}")


def mirror(folder, **how):
    return mirror_to(second, "--delete", url=f"s3://reels/{folder}", **how)


def has_no_name(folder):
    return all(value(second, f"{folder}-{key}") == 404 for key in ("inbox", "final"))


for folder in "killed", "undone":
    s3.put_object(Bucket="reels", Key=f"{folder}-inbox", Body=folder.encode())
    must(first, *mirror(folder))

rename("killed", "inbox", "final")
is_held = threading.Event()
slow = gate(second, lambda method, path: method in ("PUT", "POST") and "/object" in path and (is_held.set(), time.sleep(999)))
killed = start(first, *mirror("killed", to=slow))
is_held.wait(60) or give_up("the mirror sent nothing")
soon(lambda: has_no_name("killed"), 10)
killed.kill()
if has_no_name("killed"):
    wrong.append("the old name went before the new one was there")

steps = [("key=undone-inbox", lambda: rename("undone", "inbox", "final")),
         ("key=undone-final", lambda: (time.sleep(4), rename("undone", "final", "inbox")))]
if run(first, *mirror("undone"), "--endpoint", in_turn(first, steps)) == 0 and has_no_name("undone"):
    wrong.append("the mirror says that the copy is in step, and has deleted a master that the original had all the time")
verdict(wrong)
