#!/usr/bin/env python3
"""The `Location` of a completed upload is a bare path. JavaScript's `Upload` passes it on, so only small files get a URL.

CONTROL=1 resolves it against the endpoint first.
"""

import sys
from pathlib import Path
from urllib.parse import unquote, urljoin

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, start, verdict

cluster, s3 = start()
name = {"Bucket": "reels", "Key": "day-1/take.mov"}
upload = {**name, "UploadId": s3.create_multipart_upload(**name)["UploadId"]}
part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"master")["ETag"]}
location = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})["Location"]
if CONTROL:
    location = urljoin(cluster.s3[0], location)
verdict([f"the object's location is {location}"] * (unquote(location) != cluster.s3[0] + "/reels/day-1/take.mov"))
