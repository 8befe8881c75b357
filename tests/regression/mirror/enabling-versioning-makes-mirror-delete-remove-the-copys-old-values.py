#!/usr/bin/env python3
"""A bucket has no versioning, and its copy has, to keep old values. A tool empties the bucket by the versions that S3 lists.
`mirror --delete` hides the master at the copy, and keeps it. An admin then enables versioning for the original, and the
next run removes the master from the copy.

With CONTROL=1 versioning stays off.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import CONTROL, give_up, mirror_to, must, site, verdict


def kept():
    return copy.list_object_versions(Bucket="reels").get("Versions")


(first, s3), (second, copy) = site(), site()
enabled = {"Bucket": "reels", "VersioningConfiguration": {"Status": "Enabled"}}
copy.put_bucket_versioning(**enabled)
s3.put_object(Bucket="reels", Key="master.mov", Body=b"the master")
must(first, *mirror_to(second, "--delete"))
for it in s3.list_object_versions(Bucket="reels")["Versions"]:
    s3.delete_object(Bucket="reels", Key=it["Key"], VersionId=it["VersionId"])
must(first, *mirror_to(second, "--delete"))
kept() or give_up("the copy has not kept the master")

if not CONTROL:
    s3.put_bucket_versioning(**enabled)
must(first, *mirror_to(second, "--delete"))
verdict([] if kept() else ["nothing was deleted since the last run, and the copy has lost its version of the master"])
