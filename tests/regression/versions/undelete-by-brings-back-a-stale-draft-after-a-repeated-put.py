#!/usr/bin/env python3
"""`undelete --by TOKEN` passes over a version that the token first wrote again unchanged, and brings back an older one.

The bucket has no versioning. CONTROL=1 leaves the unchanged put out.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig = Rig()
editor, robot, name = rig.user("editor"), rig.user("robot"), {"Bucket": rig.bucket("reels", versioning=False), "Key": "film.mov"}
editor.put_object(**name, Body=b"first draft")
robot.put_object(**name, Body=b"second draft")
editor.put_object(**name, Body=b"master")
if not CONTROL:
    robot.put_object(**name, Body=b"master")
robot.delete_object(**name)
rig.undelete("s3://reels", "--by", "robot")
now = rig.read("reels", "film.mov")
verdict([f"the last that the token removed and did not write is the master, but {now} came back"] * (now != b"master"))
