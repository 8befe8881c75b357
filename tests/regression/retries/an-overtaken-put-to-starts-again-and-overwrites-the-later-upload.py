#!/usr/bin/env python3
"""While `put --to` sends a draft in parts, an S3 put of the same key begins and is confirmed. The cluster refuses the
draft's completion, but the command sends it all again, in silence, over the later upload.
CONTROL=1: the draft is sent by S3, whose completion is refused for good."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from botocore.exceptions import ClientError
from moving_rig import *
from relay import Relay

cluster, s3 = site()
draft, path, key, later = os.urandom(30_000_000), cluster.work + "/cut.mov", {"Bucket": "reels", "Key": "cut.mov"}, []
Path(path).write_bytes(draft)
overtake = lambda: later or later.append(s3.put_object(**key, Body=b"the newer cut"))


def before_completion(data):
    if data.startswith(b"POST /v1/buckets/reels/object "):
        overtake()


if CONTROL:
    upload = s3.create_multipart_upload(**key)["UploadId"]
    etag = s3.upload_part(**key, UploadId=upload, PartNumber=1, Body=draft)["ETag"]
    overtake()
    try:
        s3.complete_multipart_upload(**key, UploadId=upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    except ClientError as refusal:
        say(refusal)
else:
    relay = Relay(9100, int(cluster.gateways[0].rsplit(":", 1)[1]), hold=before_completion)
    run(cluster, "put", path, "--to", "s3://reels/cut.mov", "--endpoint", "http://127.0.0.1:9100")
    say("requests for its 2 parts:", sum(it.startswith(b"PUT /v1/uploads/") for it in relay.log))
later or give_up("nothing overtook it")
verdict([] if value(cluster, "cut.mov") == b"the newer cut" else ["the key has the bytes of the upload that began first"])
