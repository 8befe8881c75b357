#!/usr/bin/env python3
"""With versioning, `undelete --by TOKEN` leaves two of that token's edits in force, and exits with 0.

- pruned.mov: the token overwrote it, and another token then pruned the noncurrent version, as a lifecycle rule does.
- rolled.mov: the token removed the current version by its ID, so that an old draft is current.
CONTROL=1 prunes nothing, and has the token delete the second key by its name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig = Rig()
bucket, editor, leaked, janitor = rig.bucket("reels"), rig.user("editor"), rig.user("leaked"), rig.user("janitor")
name = {"Bucket": bucket, "Key": "pruned.mov"}
master = editor.put_object(**name, Body=b"master")["VersionId"]
leaked.put_object(**name, Body=b"garbage")
if not CONTROL:
    janitor.delete_object(**name, VersionId=master)
name = {"Bucket": bucket, "Key": "rolled.mov"}
editor.put_object(**name, Body=b"draft")
master = editor.put_object(**name, Body=b"master")["VersionId"]
leaked.delete_object(**name, **({} if CONTROL else {"VersionId": master}))
rig.undelete("s3://reels", "--by", "leaked")
now = {key: rig.read(bucket, key) for key in ("pruned.mov", "rolled.mov")}
verdict([f"{key} is still {value}" for key, value in now.items() if value != b"master"])
