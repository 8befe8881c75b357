#!/usr/bin/env python3
"""`mc rm --version-id` is refused for a legal hold. The hold is lifted, and mc's first try, 5 s late, removes the version.

With `--bypass` it also passes a retention that was set after the refusal. CONTROL=1 never delivers the first try.
"""

import datetime
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, wrong = Rig(), []
s3, bucket = rig.admin, rig.bucket("masters", lock=True)
for key, flags in ("plain.mov", []), ("bypass.mov", ["--bypass"]):
    version = s3.put_object(Bucket=bucket, Key=key, Body=b"master", ObjectLockLegalHoldStatus="ON")["VersionId"]
    name = {"Bucket": bucket, "Key": key, "VersionId": version}
    relay, url = rig.relay(hold=lambda data: data.startswith((b"POST ", b"DELETE ")))
    if not rig.tool("mc", "rm", *flags, "--version-id", version, f"st/{bucket}/{key}", url=url).returncode:
        give_up("mc was not refused")
    if sum(it.startswith((b"POST ", b"DELETE ")) for it in relay.log) < 2:
        give_up("mc didn't retry")
    time.sleep(2)
    if flags:
        until = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=9)
        s3.put_object_retention(**name, Retention={"Mode": "GOVERNANCE", "RetainUntilDate": until})
    s3.put_object_legal_hold(**name, LegalHold={"Status": "OFF"})
    time.sleep(3)
    if not CONTROL:
        say("the first try gets", relay.release())
    if rig.read(bucket, key, version) != b"master":
        wrong.append(f"{key}: the only call to remove it was refused, and it is gone")
verdict(wrong)
