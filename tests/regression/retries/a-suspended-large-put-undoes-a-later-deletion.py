#!/usr/bin/env python3
"""`put --to` saves a file of 25 MB, and the answer is lost. An editor deletes the object, and the ledger is rebuilt.
The command then makes the object again, and exits with 0.

CONTROL=1: the cluster is only restarted.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from rebuilt_put import put_across_a_rebuild
from undo_rig import Rig, verdict

rig = Rig()
bucket, editor = rig.bucket("reels", versioning=False), rig.user("editor")
put_across_a_rebuild(rig, "cut", os.urandom(25_000_000), lambda: editor.delete_object(Bucket=bucket, Key="cut"))
verdict([] if rig.read(bucket, "cut") is None else ["the put has taken effect twice, and the deleted object is back"])
