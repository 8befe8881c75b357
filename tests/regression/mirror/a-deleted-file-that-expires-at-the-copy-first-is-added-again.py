#!/usr/bin/env python3
"""Both sites have one rule, which expires old versions and lone delete markers. The copy's removes all of a deleted key first.
`mirror --delete` then makes the deleted file current at the copy, deletes it again, and says "in step".
A stopped ledger's clock is moved, to stand for the day. CONTROL=1: the rule leaves lone markers."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

(first, s3), (second, copy) = site(versioning=True), site(versioning=True)
rule = {"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
if not CONTROL:
    rule["Expiration"] = {"ExpiredObjectDeleteMarker": True}
for it in (s3, copy):
    it.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
key = {"Bucket": "reels", "Key": "withdrawn.mov"}
s3.put_object(**key, Body=b"draft")
s3.delete_object(**key)
must(first, *mirror_to(second, "--delete"))
pass_a_day(second)
expiring = {"Versions"} if CONTROL else {"Versions", "DeleteMarkers"}
soon(lambda: expiring.isdisjoint(copy.list_object_versions(Bucket="reels")), 90) or give_up("the rule did nothing")
run(first, *mirror_to(second, "--delete")) in (0, 75) or give_up("mirror failed")
verdict(["the copy has the expired file again"] * ("Versions" in copy.list_object_versions(Bucket="reels")))
