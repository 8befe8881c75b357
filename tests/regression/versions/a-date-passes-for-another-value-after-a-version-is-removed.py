#!/usr/bin/env python3
"""Once the current version is removed by its ID, conditions on its date pass for the older version, which has other bytes.

A cache is told 304, and keeps the withdrawn file. A download that resumes with If-Unmodified-Since joins two files.
CONTROL=1 rolls back by copying the older version.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig, wrong = Rig(), []
s3, plain, name = rig.admin, rig.client(), {"Bucket": rig.bucket("reels"), "Key": "film.mov"}
good = s3.put_object(**name, Body=b"good good ")["VersionId"]
time.sleep(2)
bad = s3.put_object(**name, Body=b"BAD! BAD! ")["VersionId"]
half = plain.must("GET", "/reels/film.mov", headers={"range": "bytes=0-4"})
date = half.headers["last-modified"]
time.sleep(2)
if CONTROL:
    s3.copy_object(**name, CopySource={**name, "VersionId": good})
else:
    s3.delete_object(**name, VersionId=bad)
if plain("GET", "/reels/film.mov", headers={"if-modified-since": date}).status == 304:
    wrong.append("If-Modified-Since the removed version's date gets 304, though the key has other bytes")
rest = plain("GET", "/reels/film.mov", headers={"if-unmodified-since": date, "range": "bytes=5-"})
if rest.status == 206:
    wrong.append(f"If-Unmodified-Since passes, and the resumed download is {half.body + rest.body}")
verdict(wrong)
