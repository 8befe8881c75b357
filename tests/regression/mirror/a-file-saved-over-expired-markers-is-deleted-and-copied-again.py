#!/usr/bin/env python3
"""Both sites have one rule, which expires old versions and lone delete markers. The copy's removes all of a deleted key first.
The key is deleted once more, and saved. `mirror --delete` copies the new file, deletes it, and copies it again.
A stopped ledger's clock is moved, to stand for the day. CONTROL=1: the key is not deleted a second time."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

(first, s3), (second, copy) = site(versioning=True), site(versioning=True)
rule = {"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}, "Expiration": {"ExpiredObjectDeleteMarker": True}}
for it in (s3, copy):
    it.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
key = {"Bucket": "reels", "Key": "film.mov"}
s3.put_object(**key, Body=b"draft")
s3.delete_object(**key)
must(first, *mirror_to(second, "--delete"))
pass_a_day(second)
soon(lambda: {"Versions", "DeleteMarkers"}.isdisjoint(copy.list_object_versions(Bucket="reels")), 90) or give_up("the rule did nothing")
if not CONTROL:
    s3.delete_object(**key)
master = s3.put_object(**key, Body=b"master")["ETag"]
for _ in range(2):
    run(first, *mirror_to(second, "--delete")) in (0, 75) or give_up("mirror failed")
copies = [it["ETag"] for it in copy.list_object_versions(Bucket="reels").get("Versions", [])].count(master)
verdict([f"the copy has the master {copies} times"] * (copies != 1))
