#!/usr/bin/env python3
"""A default retention of 7 years ends before 7 years have passed, since a year is taken for 365 days.

CONTROL=1 gives the same period in days.
"""

import datetime
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig = Rig()
name = {"Bucket": rig.bucket("masters", lock=True), "Key": "film.mov"}
today = datetime.datetime.now(datetime.UTC).date()
due = today.replace(year=today.year + 7, day=min(today.day, 28) if today.month == 2 else today.day)
period = {"Days": (due - today).days} if CONTROL else {"Years": 7}
rig.admin.put_object_lock_configuration(Bucket="masters", ObjectLockConfiguration={
    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", **period}}})
rig.admin.put_object(**name, Body=b"master")
until = rig.admin.head_object(**name)["ObjectLockRetainUntilDate"].date()
verdict([f"a lock of 7 years from {today} ends on {until}"] * (until < due))
