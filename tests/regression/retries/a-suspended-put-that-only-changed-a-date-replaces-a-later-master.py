#!/usr/bin/env python3
"""`shardtide put --to` finds its draft saved, and only gives it the file's date. The answer is lost, as the laptop is closed.
An editor saves the master. Two hours later the command wakes, writes the draft over the master, and exits with 0.

For the hours, the script moves the stopped ledger's clock.
CONTROL=1: the cluster is only restarted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from suspended_put import suspended_put
from undo_rig import Rig, verdict

rig = Rig()
bucket, editor = rig.bucket("reels", versioning=False), rig.user("editor")
editor.put_object(Bucket=bucket, Key="cut", Body=b"draft")
with suspended_put(rig, "cut", b"draft"):
    editor.put_object(Bucket=bucket, Key="cut", Body=b"master")
verdict([] if rig.read(bucket, "cut") == b"master" else ["the draft has replaced the master"])
