#!/usr/bin/env python3
"""An `add` token has put a master, with a day of governance. An admin gives the bucket a default of seven years' compliance,
and the tool sends its file again to have it locked so. The put gets 200, but no version has the default, and the master can be removed.

CONTROL=1: the token's role is `write`.
"""

import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, say, verdict

rig = Rig()
name, tool = {"Bucket": rig.bucket("vault", lock=True), "Key": "master"}, rig.user("ingest", "write" if CONTROL else "add")
lock = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": datetime.now(UTC) + timedelta(days=1)}
tool.put_object(**name, Body=b"master", **lock)
rig.admin.put_object_lock_configuration(Bucket="vault", ObjectLockConfiguration={
    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Years": 7}}})
version = tool.put_object(**name, Body=b"master", **lock)["VersionId"]
say("the second put's version has", rig.admin.get_object_retention(**name, VersionId=version)["Retention"])
try:
    rig.admin.delete_object(**name, VersionId=version, BypassGovernanceRetention=True)
except rig.admin.exceptions.ClientError as refusal:
    say(refusal)
verdict([] if rig.read("vault", "master") else ["a put under a default for compliance has been removed"])
