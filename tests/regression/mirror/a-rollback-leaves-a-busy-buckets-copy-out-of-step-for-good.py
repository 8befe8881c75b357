#!/usr/bin/env python3
"""An editor rolls a key back by removing its newest version, in a bucket that has had over a page of events.

`mirror --delete` then gives the copy a second version of the master, under the removed draft's date, and no later
run says "in step". CONTROL=1 leaves the other events out.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import CONTROL, mirror_to, must, say, site, verdict

(first, original), (second, copy) = site(), site()
where = {"Bucket": "reels", "Key": "master.mov"}


def versions(s3):
    listed = s3.list_object_versions(Bucket="reels", Prefix="master.mov")["Versions"]
    return [(it["Size"], f"{it['LastModified']:%T}") for it in listed]


original.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
original.put_object(**where, Body=b"the master")
time.sleep(2)
draft = original.put_object(**where, Body=b"a draft")["VersionId"]
must(first, *mirror_to(second, "--delete"))

if not CONTROL:
    # A page has 1,000 events, or 256 KiB of them. These leave nothing behind.
    others = [{"Key": f"{it}-" + "long" * 250} for it in range(150)]
    deleted = original.delete_objects(Bucket="reels", Delete={"Objects": others})["Deleted"]
    markers = [{"Key": it["Key"], "VersionId": it["DeleteMarkerVersionId"]} for it in deleted]
    original.delete_objects(Bucket="reels", Delete={"Objects": markers})
original.delete_object(**where, VersionId=draft)

must(first, *mirror_to(second, "--delete"))
again = first.run(*mirror_to(second, "--delete"))
say("the next run:", (again.stdout + again.stderr).strip())
ours, theirs = versions(original), versions(copy)
verdict([f"the original has {ours}, and the copy {theirs}"] * (ours != theirs))
