#!/usr/bin/env python3
"""A mistaken `undelete` puts a draft over a master, and somebody deletes that draft. `undelete --since`, with a time before
both, brings back the draft, though the key had the master then.

CONTROL=1 overwrites the master by a put.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig = Rig()
key = {"Bucket": rig.bucket("reels", versioning=False), "Key": "film.mov"}
for value in b"draft", b"master":
    rig.admin.put_object(**key, Body=value)
then = time.time() + 5
time.sleep(12)
rig.admin.put_object(**key, Body=b"draft") if CONTROL else rig.undelete("s3://reels")
if rig.read("reels", "film.mov") != b"draft":
    give_up("the master wasn't overwritten")
rig.admin.delete_object(**key)
rig.undelete("s3://reels", "--since", f"{time.time() - then:.0f}s")
now = rig.read("reels", "film.mov")
verdict([f"the key had the master at that time, and has got {now}"] * (now != b"master"))
