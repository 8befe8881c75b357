#!/usr/bin/env python3
"""A mirrored file is uploaded again in parts, and so gets another ETag and date. `mirror` says that the copy is in
step, and copies neither. CONTROL=1: the second upload has other bytes."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

(first, s3), (second, copy) = site(), site()
data, key = os.urandom(100_000), {"Bucket": "reels", "Key": "cut.mov"}
s3.put_object(**key, Body=data, ContentType="video/quicktime")
must(first, *mirror_to(second))
time.sleep(3)
upload = s3.create_multipart_upload(**key, ContentType="video/quicktime")["UploadId"]
etag = s3.upload_part(**key, UploadId=upload, PartNumber=1, Body=data + b"x" * CONTROL)["ETag"]
s3.complete_multipart_upload(**key, UploadId=upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
must(first, *mirror_to(second))
ours, theirs = s3.head_object(**key), copy.head_object(**key)
verdict([f"{it}: {ours[it]}, but in the copy {theirs[it]}" for it in ("ETag", "LastModified") if ours[it] != theirs[it]])
