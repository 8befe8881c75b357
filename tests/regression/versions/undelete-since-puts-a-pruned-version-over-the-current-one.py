#!/usr/bin/env python3
"""`undelete --since` replaces a key that has not changed in that time, if one of its old versions was pruned.

CONTROL=1 prunes nothing.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig = Rig()
bucket, s3 = rig.bucket("reels"), rig.admin
draft = s3.put_object(Bucket=bucket, Key="film.mov", Body=b"draft")["VersionId"]
s3.put_object(Bucket=bucket, Key="film.mov", Body=b"master")
s3.put_object(Bucket=bucket, Key="notes.txt", Body=b"notes")
time.sleep(12)
if not CONTROL:
    s3.delete_object(Bucket=bucket, Key="film.mov", VersionId=draft)
s3.delete_object(Bucket=bucket, Key="notes.txt")
rig.undelete("s3://reels", "--since", "10s")
then = {"film.mov": b"master", "notes.txt": b"notes"}
verdict([f"{key} was {value} 10 s ago, and is now {rig.read(bucket, key)}" for key, value in then.items() if rig.read(bucket, key) != value])
