#!/usr/bin/env python3
"""A laptop is closed just as `shardtide put --to` has saved a draft of over 24 MB. An editor copies the master over it, or deletes it.
Two hours later the command wakes, saves the draft again, and exits with 0.

For the hours, the script moves the stopped ledger's clock.
CONTROL=1: the cluster is only restarted.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from suspended_put import suspended_put
from undo_rig import Rig, verdict

rig = Rig()
bucket, editor = rig.bucket("reels", versioning=False), rig.user("editor")
editor.put_object(Bucket=bucket, Key="render", Body=b"master")
with suspended_put(rig, "replaced", os.urandom(26_000_000)):
    editor.copy_object(Bucket=bucket, Key="replaced", CopySource="reels/render")
with suspended_put(rig, "deleted", os.urandom(26_000_000)):
    editor.delete_object(Bucket=bucket, Key="deleted")
due = {"replaced": b"master", "deleted": None}
verdict([f"the draft that was {key} is back" for key, it in due.items() if rig.read(bucket, key) != it])
