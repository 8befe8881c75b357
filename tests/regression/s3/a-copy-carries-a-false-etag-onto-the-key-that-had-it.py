#!/usr/bin/env python3
"""The HTTP API refuses a key's own multipart ETag for other bytes, but takes it at another key. CopyObject then carries it back.
S3 answers 304 to a reader who has the old bytes, and lets a stale If-Match overwrite the new. CONTROL=1: the client gives no ETag."""

import json
import sys
import urllib.error
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

cluster, s3 = site()
upload = {"Bucket": "reels", "Key": "cut.mov"}
upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"old")["ETag"]}
etag = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})["ETag"]

s3.put_object(Bucket="reels", Key="other.mov", Body=b"new")
blob = json.loads(cluster.run("ls", "s3://reels/other.mov", "--json").stdout)["id"]
body = json.dumps({"object": {"key": "other.mov", "id": blob, "etag": None if CONTROL else etag.strip('"')}}).encode()
headers = {"Authorization": "Bearer " + cluster.token, "Content-Type": "application/json"}
try:
    urllib.request.urlopen(urllib.request.Request(cluster.gateways[0] + "/v1/buckets/reels/object", body, headers))
except urllib.error.HTTPError as refusal:
    why = refusal.read().decode()
    verdict([]) if "etag" in why.lower() else give_up(why)

ask, wrong = cluster.client(), []
ask("PUT", "/reels/cut.mov", headers={"x-amz-copy-source": "reels/other.mov"})
if value(cluster, "cut.mov") == b"new":
    if ask("GET", "/reels/cut.mov", headers={"If-None-Match": etag}).status == 304:
        wrong.append("a reader who has the old bytes gets 304")
    if ask("PUT", "/reels/cut.mov", b"an edit of the old bytes", headers={"If-Match": etag}).status == 200:
        wrong.append("a put with If-Match of the old bytes overwrites the new ones")
verdict(wrong)
