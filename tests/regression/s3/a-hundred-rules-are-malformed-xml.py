#!/usr/bin/env python3
"""A bucket may have 100 lifecycle rules and 100 CORS rules, but so many ordinary ones get MalformedXML.

CONTROL=1 sends 80 of each.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig, wrong = Rig(), []
s3, shows = rig.admin, range(80 if CONTROL else 100)
lifecycle = [{"ID": f"show-{it}", "Status": "Enabled", "Filter": {"And": {"Prefix": f"show-{it}/", "Tags": [{"Key": "kind", "Value": "draft"}]}},
              "NoncurrentVersionExpiration": {"NoncurrentDays": 30, "NewerNoncurrentVersions": 3}} for it in shows]
cors = [{"AllowedOrigins": [f"https://show-{it}.example.com"], "AllowedMethods": ["GET", "HEAD", "PUT", "POST", "DELETE"],
         "AllowedHeaders": ["*"], "ExposeHeaders": ["ETag", "x-shardtide-content-id"], "MaxAgeSeconds": 3600} for it in shows]
rig.bucket("reels")
for put, rules in (s3.put_bucket_lifecycle_configuration, {"LifecycleConfiguration": {"Rules": lifecycle}}), (s3.put_bucket_cors, {"CORSConfiguration": {"CORSRules": cors}}):
    try:
        put(Bucket="reels", **rules)
    except s3.exceptions.ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] == 503:
            give_up(error)
        wrong.append(error)
verdict(wrong)
