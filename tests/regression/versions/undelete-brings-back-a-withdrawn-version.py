#!/usr/bin/env python3
"""A bad upload is withdrawn by its version's ID, and the key is later deleted. `undelete` brings back the bad upload.

CONTROL=1 has no bad upload.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig = Rig()
s3, name = rig.admin, {"Bucket": rig.bucket("reels"), "Key": "film.mov"}
s3.put_object(**name, Body=b"master")
if not CONTROL:
    s3.delete_object(**name, VersionId=s3.put_object(**name, Body=b"bad render")["VersionId"])
if rig.read("reels", "film.mov") != b"master":
    give_up("the master is not current")
s3.delete_object(**name)
rig.undelete("s3://reels")
now = rig.read("reels", "film.mov")
verdict([f"the master was deleted, and {now} came back"] * (now != b"master"))
