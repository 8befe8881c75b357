#!/usr/bin/env python3
"""In a bucket with a default lock for compliance, an `add` token's put succeeds, and leaves its file with no lock.

The key had the same bytes from before the default was set. A writer then removes the very version that the put was given.
CONTROL=1 makes the put with a `write` token.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from botocore.exceptions import ClientError
from undo_rig import CONTROL, Rig, say, verdict

rig = Rig()
ingest, writer = rig.user("ingest", "write" if CONTROL else "add"), rig.user("writer")
name = {"Bucket": rig.bucket("masters", lock=True), "Key": "film.mov"}
ingest.put_object(**name, Body=b"master")
rig.admin.put_object_lock_configuration(Bucket="masters", ObjectLockConfiguration={
    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 30}}})
try:
    version = ingest.put_object(**name, Body=b"master")["VersionId"]
    say("the put succeeded, and its version's lock is", rig.admin.head_object(**name, VersionId=version).get("ObjectLockMode"))
    writer.delete_object(**name, VersionId=version)
except ClientError as refusal:
    say(refusal)
verdict(["what was put under a default lock for compliance is gone"] * (rig.read("masters", "film.mov") is None))
