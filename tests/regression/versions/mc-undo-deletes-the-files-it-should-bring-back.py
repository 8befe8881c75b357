#!/usr/bin/env python3
"""`mc rm -r` and then `mc undo -r`, in a bucket with versioning, removes each file's newest version.

A page of versions has all its delete markers last, and mc takes each run of one key for that key's whole history.
CONTROL=1 undoes the keys one at a time, with `--action DELETE`.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
bucket, files = rig.bucket("reels"), {"a.mov": [b"only cut"], "b.mov": [b"draft", b"master"], "c.mov": [b"another"]}
for key, values in files.items():
    for value in values:
        rig.admin.put_object(Bucket=bucket, Key="day/" + key, Body=value)
        time.sleep(1.1)
if rig.tool("mc", "rm", "-r", "--force", "st/reels/day/").returncode:
    give_up("mc rm failed")
if CONTROL:
    for key in files:
        rig.tool("mc", "undo", "--action", "DELETE", "st/reels/day/" + key)
else:
    rig.tool("mc", "undo", "-r", "--force", "st/reels/day/")
say("versions and markers left:", *map(len, rig.versions(bucket)))
now = {key: rig.read(bucket, "day/" + key) for key in files}
verdict([f"{key} is {now[key]}, and was {values[-1]}" for key, values in files.items() if now[key] != values[-1]])
