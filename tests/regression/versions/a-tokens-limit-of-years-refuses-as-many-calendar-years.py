#!/usr/bin/env python3
"""A backup tool's token may lock for so many years. It gets 403 for a lock of that many calendar years, if they span a leap day.
The cluster's `longest-lock`, set to the same, allows it.

CONTROL=1: the token's limit is a year longer.
"""

import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig = Rig()
bucket, now = rig.bucket("vault", lock=True), datetime.now(UTC)
if (now.month, now.day) == (2, 29):
    now -= timedelta(days=1)
years = max(range(1, 5), key=lambda it: now.replace(year=now.year + it) - timedelta(days=365.25 * it))
if (done := rig.run("settings", "longest-lock", f"{years}y")).returncode:
    give_up(done.stderr)
token = rig.run("token", "create", "backups", "--longest-lock", f"{years + CONTROL}y").stdout.split()[0]
tool = rig.boto(rig.key_of(token))
try:
    tool.put_object(Bucket=bucket, Key="backup", Body=b"backup", ObjectLockMode="COMPLIANCE",
                    ObjectLockRetainUntilDate=now.replace(year=now.year + years))
except tool.exceptions.ClientError as refusal:
    verdict([f"a lock of {years} years: {refusal}"])
verdict([])
