#!/usr/bin/env python3
"""If a page of versions ends with the null version, and that is removed, the next page has the key's newer versions again.

So a job that keeps each key's two newest versions, and prunes page by page, removes the current one.
CONTROL=1 turns versioning on before the first put, so that the oldest version has an ID.
"""

import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, say, verdict

rig = Rig()
bucket, s3 = rig.bucket("reels", versioning=CONTROL), rig.admin
s3.put_object(Bucket=bucket, Key="film.mov", Body=b"first draft")
rig.versioning(bucket, "Enabled")
for key, value in ("film.mov", b"second draft"), ("film.mov", b"master"), ("notes.txt", b"notes"):
    s3.put_object(Bucket=bucket, Key=key, Body=value)
of_key, listed = Counter(), Counter()
for page in s3.get_paginator("list_object_versions").paginate(Bucket=bucket, PaginationConfig={"PageSize": 3}):
    say("page:", [(it["Key"], it["VersionId"][-6:]) for it in page.get("Versions", [])])
    for it in page.get("Versions", []):
        of_key[it["Key"]] += 1
        listed[it["Key"], it["VersionId"]] += 1
        if of_key[it["Key"]] > 2:
            s3.delete_object(Bucket=bucket, Key=it["Key"], VersionId=it["VersionId"])
now = rig.read(bucket, "film.mov")
verdict([f"{it} was listed {count} times" for it, count in listed.items() if count > 1] + [f"film.mov is now {now}"] * (now != b"master"))
