#!/usr/bin/env python3
"""Versioning is suspended, and a draft has been noncurrent for over a day. Its key is overwritten once more, and a rule with
NoncurrentDays 1 then leaves the draft alone. So on a key that is saved daily it never expires.

The one thing that is not an operator's own: the day is stood for by moving the stopped ledger's clock on.

CONTROL=1 leaves out the last overwrite."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

cluster, s3 = site(versioning=True)
draft = s3.put_object(Bucket="reels", Key="cut.mov", Body=b"draft")["VersionId"]
s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Suspended"})
s3.put_object(Bucket="reels", Key="cut.mov", Body=b"yesterday's")
pass_a_day(cluster)
if not CONTROL:
    s3.put_object(Bucket="reels", Key="cut.mov", Body=b"today's")
rule = {"Status": "Enabled", "Filter": {}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
s3.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
has_gone = soon(lambda: draft not in [it["VersionId"] for it in s3.list_object_versions(Bucket="reels")["Versions"]], 35)
verdict([] if has_gone else ["the draft has been noncurrent for over a day, and three passes have left it"])
