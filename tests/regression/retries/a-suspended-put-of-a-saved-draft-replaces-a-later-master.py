#!/usr/bin/env python3
"""A key has a draft that came through S3, so `put --to` of that file only adds its date. The answer is lost, an editor saves
the master, and the ledger is rebuilt. The command then writes the draft over the master, and exits with 0.

CONTROL=1: the cluster is only restarted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from rebuilt_put import put_across_a_rebuild
from undo_rig import Rig, verdict

rig = Rig()
bucket, editor = rig.bucket("reels", versioning=False), rig.user("editor")
editor.put_object(Bucket=bucket, Key="cut", Body=b"draft")
put_across_a_rebuild(rig, "cut", b"draft", lambda: editor.put_object(Bucket=bucket, Key="cut", Body=b"master"))
verdict([] if rig.read(bucket, "cut") == b"master" else ["the draft has replaced the master"])
