#!/usr/bin/env python3
"""The first try of an `mc cp` is held up, its retry succeeds, and the object is tagged and locked. Then the first try arrives.

It is carried out, 5 s late. Without versioning the tags are gone. With Object Lock, the key's current version has no
tags, legal hold or retention. CONTROL=1 never delivers the first try.
"""

import datetime
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, wrong = Rig(), []
s3, tags = rig.admin, [{"Key": "keep", "Value": "forever"}]
Path(rig.work, "film.mov").write_bytes(b"master")
for bucket in rig.bucket("plain", versioning=False), rig.bucket("locked", lock=True):
    name = {"Bucket": bucket, "Key": "film.mov"}
    relay, url = rig.relay(hold=lambda data: data.startswith(b"PUT "))
    if rig.tool("mc", "cp", "-q", "film.mov", f"st/{bucket}/film.mov", url=url).returncode:
        give_up("mc didn't retry")
    time.sleep(2)
    s3.put_object_tagging(**name, Tagging={"TagSet": tags})
    if bucket == "locked":
        s3.put_object_legal_hold(**name, LegalHold={"Status": "ON"})
        until = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=9)
        s3.put_object_retention(**name, Retention={"Mode": "COMPLIANCE", "RetainUntilDate": until})
    time.sleep(3)
    if not CONTROL:
        say("the first try gets", relay.release())
    if (now := s3.get_object_tagging(**name)["TagSet"]) != tags:
        wrong.append(f"{bucket}: the tags are {now}")
    head = s3.head_object(**name)
    lock = head.get("ObjectLockLegalHoldStatus"), head.get("ObjectLockMode")
    if bucket == "locked" and lock != ("ON", "COMPLIANCE"):
        wrong.append(f"{bucket}: the legal hold and retention are {lock}, and one call has made {len(rig.versions(bucket)[0])} versions")
verdict(wrong)
