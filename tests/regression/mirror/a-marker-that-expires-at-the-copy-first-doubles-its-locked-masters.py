#!/usr/bin/env python3
"""Both sites have one rule, and the copy a default retention. Its rule removes an old delete marker first, but not
the locked draft under that. `mirror --delete` then deletes the copy's master, and adds it again, locked for a year.
A stopped ledger's clock is moved, to stand for the day. CONTROL=1: the copy has no default retention."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

(first, s3), (second, copy) = site(versioning=True), site(versioning=True)
rule = {"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
for it in (s3, copy):
    it.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
if not CONTROL:
    lock = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Years": 1}}}
    copy.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration=lock)
key = {"Bucket": "reels", "Key": "cut.mov"}
s3.put_object(**key, Body=b"draft")
s3.delete_object(**key)
s3.put_object(**key, Body=b"master")
must(first, *mirror_to(second, "--delete"))
pass_a_day(second)
soon(lambda: "DeleteMarkers" not in copy.list_object_versions(Bucket="reels"), 90) or give_up("the rule did nothing")
done = first.run(*mirror_to(second, "--delete"))
done.returncode == 0 or "a lifecycle rule of the copy" in done.stdout + done.stderr or give_up("mirror failed")
masters = sum(it["Size"] == len(b"master") for it in copy.list_object_versions(Bucket="reels")["Versions"])
verdict([f"the copy has the master {masters} times"] * (masters != 1))
