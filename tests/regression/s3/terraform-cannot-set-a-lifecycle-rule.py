#!/usr/bin/env python3
"""A lifecycle configuration is read back without a setting that its put was given, so Terraform waits for it, and fails.

These are the two calls of `aws_s3_bucket_lifecycle_configuration`, which always sends that setting. CONTROL=1 leaves it out.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, start, verdict

cluster, s3 = start()
rules = [{"ID": "drafts", "Status": "Enabled", "Filter": {"Prefix": "drafts/"}, "NoncurrentVersionExpiration": {"NoncurrentDays": 30}}]
setting = {} if CONTROL else {"TransitionDefaultMinimumObjectSize": "all_storage_classes_128K"}
s3.put_bucket_lifecycle_configuration(Bucket="reels", LifecycleConfiguration={"Rules": rules}, **setting)
got = s3.get_bucket_lifecycle_configuration(Bucket="reels")
verdict([f"{name} was set to {value}, and is {got.get(name)}" for name, value in {"Rules": rules, **setting}.items() if got.get(name) != value])
