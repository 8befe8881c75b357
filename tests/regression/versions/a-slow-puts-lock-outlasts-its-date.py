#!/usr/bin/env python3
"""A put with a retention takes 20 s, with no fault. Its version stays locked for 20 s after the date that S3 shows.

CONTROL=1 sends the bytes at once.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, say, start, verdict

cluster, _ = start(ObjectLockEnabledForBucket=True)
s3, until = cluster.client(), int(time.time()) + 35


def pieces():
    for _ in range(20):
        time.sleep(0 if CONTROL else 1)
        yield bytes(100_000)


saved = s3.must("PUT", "/reels/take.mov", pieces(), headers={
    "content-length": "2000000", "x-amz-object-lock-mode": "COMPLIANCE",
    "x-amz-object-lock-retain-until-date": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(until))})
say("it is retained until", s3.must("HEAD", "/reels/take.mov").headers["x-amz-object-lock-retain-until-date"])
time.sleep(max(0, until + 8 - time.time()))
removal = s3("DELETE", "/reels/take.mov", query={"versionId": saved.headers["x-amz-version-id"]})
verdict([f"8 s after that date its removal gets {removal}"] * (removal.status != 204))
