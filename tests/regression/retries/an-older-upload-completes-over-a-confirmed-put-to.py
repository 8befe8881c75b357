#!/usr/bin/env python3
"""An S3 upload in parts begins. A later `put --to` of the same key exits with 0. The older upload's completion
must get 400, but replaces it if the cluster had the put's bytes under another name. CONTROL=1: it hadn't."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from botocore.exceptions import ClientError
from moving_rig import *

cluster, s3 = site()
new, path, key = os.urandom(1_000_000), cluster.work + "/cut.mov", {"Bucket": "reels", "Key": "cut.mov"}
upload = s3.create_multipart_upload(**key)["UploadId"]
etag = s3.upload_part(**key, UploadId=upload, PartNumber=1, Body=os.urandom(1_000_000))["ETag"]
Path(path).write_bytes(new)
CONTROL or must(cluster, "put", path, "--to", "s3://reels/review/cut.mov")
must(cluster, "put", path, "--to", "s3://reels/cut.mov")
try:
    s3.complete_multipart_upload(**key, UploadId=upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    say("the older upload's completion gets 200")
except ClientError as refusal:
    say(refusal)
verdict([] if value(cluster, "cut.mov") == new else ["the key has the bytes of the upload that began first"])
