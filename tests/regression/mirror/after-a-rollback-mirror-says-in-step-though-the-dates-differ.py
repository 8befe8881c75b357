#!/usr/bin/env python3
"""A bad upload is withdrawn between two runs of `mirror`. The master then has a new date at the original, and its old
one at the copy, which is said to be in step. CONTROL=1: a run sees the bad upload too."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

(first, s3), (second, copy) = site(versioning=True), site(versioning=True)
key = {"Bucket": "reels", "Key": "cut.mov"}
s3.put_object(**key, Body=b"master")
must(first, *mirror_to(second, "--delete"))
time.sleep(2)
bad = s3.put_object(**key, Body=b"bad")["VersionId"]
if CONTROL:
    must(first, *mirror_to(second, "--delete"))
time.sleep(2)
s3.delete_object(**key, VersionId=bad)
said = first.run(*mirror_to(second, "--delete")).stdout
say(said)
ours, theirs = (it.head_object(**key)["LastModified"] for it in (s3, copy))
verdict([f"in step, but its date is {ours}, and in the copy {theirs}"] * ("in step" in said and ours != theirs))
