#!/usr/bin/env python3
"""Under release 0.2.0, a leaked token overwrites a master, and then removes it by its ID. After the upgrade `undelete` gives
the key the draft from before the master, and `undelete --by` says that there is nothing to bring back.

Bringing back the master would be right, and so would a line that says `keep`.
OLD_SHARDTIDE is the program of a807bacb. CONTROL=1 upgrades before the edits.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import s3_rig
from base import OLD, PROGRAM
from undo_rig import CONTROL, Rig, give_up, verdict

s3_rig.PROGRAM = OLD or give_up("set OLD_SHARDTIDE")
rig, wrong = Rig(), []
cases = {"last-edit": [], "by-token": ["--by", "leaked"]}


def upgrade():
    rig.run("local", "down", "--dir", rig.dir).check_returncode()
    s3_rig.PROGRAM = PROGRAM
    rig.run("local", "up", "--dir", rig.dir, "--detach").check_returncode()
    while rig.run("upgrade", "--finish").returncode:
        time.sleep(1)


if CONTROL:
    upgrade()
leaked = rig.user("leaked")
for bucket in cases:
    key = {"Bucket": rig.bucket(bucket), "Key": "film.mov"}
    rig.admin.put_object(**key, Body=b"draft")
    master = rig.admin.put_object(**key, Body=b"master")["VersionId"]
    leaked.put_object(**key, Body=b"garbage")
    leaked.delete_object(**key, VersionId=master)
if not CONTROL:
    upgrade()
for bucket, flags in cases.items():
    is_kept = rig.undelete(f"s3://{bucket}", *flags).stdout.startswith("keep")
    if (now := rig.read(bucket, "film.mov")) != b"master" and not is_kept:
        wrong.append(f"{bucket}: the key has {now}, and no line says `keep`")
verdict(wrong)
