#!/usr/bin/env python3
"""What `undelete` brings back is dated before the delete marker under it, so tools that go by dates take it for deleted.

`rclone sync --s3-version-at`, for a moment when every file was there, empties the local copy and exits with 0.
CONTROL=1 brings the files back by copying their versions.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
bucket, s3, keys = rig.bucket("reels"), rig.admin, ["a.mov", "b.mov", "c.mov"]
ids = {key: s3.put_object(Bucket=bucket, Key=key, Body=key.encode())["VersionId"] for key in keys}
rig.tool("rclone", "sync", "st:reels", "copy")
time.sleep(2)
for key in keys:
    s3.delete_object(Bucket=bucket, Key=key)
time.sleep(2)
if CONTROL:
    for key in keys:
        s3.copy_object(Bucket=bucket, Key=key, CopySource={"Bucket": bucket, "Key": key, "VersionId": ids[key]})
else:
    rig.undelete("s3://reels")
if sorted(os.listdir(rig.work + "/copy")) != keys or any(rig.read(bucket, key) != key.encode() for key in keys):
    give_up("the files are not in both places")
time.sleep(2)
moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
page = s3.list_object_versions(Bucket=bucket, Prefix=keys[0])
for kind in "Versions", "DeleteMarkers":
    say(kind, [(f"{it['LastModified']:%T}", "latest" * it["IsLatest"]) for it in page[kind]])
done = rig.tool("rclone", "sync", "-v", "--stats", "0", "--s3-version-at", moment, "st:reels", "copy")
left = sorted(os.listdir(rig.work + "/copy"))
verdict([f"at {moment} the bucket had {keys}; rclone exited with {done.returncode}, and left {left}"] * (left != keys))
