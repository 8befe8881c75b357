#!/usr/bin/env python3
"""A copy's answer is lost, and its source gets a new version. boto3's retry says that it copied that one, but it has the old.

A move that then removes the version that it was told of destroys the only copy of the new one. CONTROL=1 loses no answer.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig = Rig()
s3, source = rig.admin, {"Bucket": rig.bucket("reels"), "Key": "inbox/film.mov"}
s3.put_object(**source, Body=b"draft")
relay, url = rig.relay(lose=None if CONTROL else lambda data: data.startswith(b"PUT "), meanwhile=lambda: s3.put_object(**source, Body=b"master"))
told = rig.boto(url=url).copy_object(Bucket="reels", Key="done/film.mov", CopySource=source).get("CopySourceVersionId")
if CONTROL:
    relay.meanwhile()
named, copied = rig.read("reels", "inbox/film.mov", told), rig.read("reels", "done/film.mov")
verdict([f"the answer names the version with {named}, but the copy has {copied}"] * (told is not None and named != copied))
