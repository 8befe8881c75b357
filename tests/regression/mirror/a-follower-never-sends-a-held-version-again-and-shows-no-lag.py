#!/usr/bin/env python3
"""Both sites have one rule. An old master is under a legal hold at the original, so only the copy's rule removes it.
The follower doesn't send it again, even after the copy's grace period, and its meters say that the copy has all.
A stopped ledger's clock is moved, to stand for the day. CONTROL=1: no day passes."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

GRACE = 15
(first, s3), (second, copy) = site(versioning=True), site(versioning=True)
must(second, "retention", "--grace", f"{GRACE}s")
rule = {"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
for it in (s3, copy):
    it.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
s3.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
held = s3.put_object(Bucket="reels", Key="cut.mov", Body=b"as broadcast", ObjectLockLegalHoldStatus="ON")["ETag"]
s3.put_object(Bucket="reels", Key="cut.mov", Body=b"new cut")


def is_at_the_copy():
    return held in [it["ETag"] for it in copy.list_object_versions(Bucket="reels").get("Versions", [])]


start(first, *mirror_to(second, "--follow", "--metrics", "127.0.0.1:9300"))
soon(lambda: value(second, "cut.mov") == b"new cut" and is_at_the_copy(), 60) or give_up("nothing was mirrored")
if not CONTROL:
    pass_a_day(second)
    soon(lambda: "a lifecycle rule" in second.run("events", "s3://reels").stdout, 90) or give_up("the rule did nothing")
since = time.time()
is_back = soon(is_at_the_copy, 2 * GRACE + 5)
lacking, lag, failed = time.time() - since, meter("lag_seconds"), meter("failed_keys")
wrong = f"the copy has lacked the held master for {lacking:.0f} s, with a lag of {lag:.1f} s and no failed key"
verdict([wrong] * (not is_back and lag < lacking and not failed))
