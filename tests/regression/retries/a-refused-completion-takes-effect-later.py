#!/usr/bin/env python3
"""A completion with `If-None-Match: *` gets 412, and the key is deleted. Its first try, held up till then, makes the object.

For boto3 the first try has to be under 2 s late. For a client that doesn't mark its tries, it is 6 s late here.
CONTROL=1 never delivers the first try.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from botocore.exceptions import ClientError
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, wrong = Rig(), []
s3, bucket = rig.admin, rig.bucket("reels")


def with_boto3(url, upload, etag):
    try:
        rig.boto(url=url).complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}, IfNoneMatch="*")
    except ClientError as refusal:
        return refusal.response["ResponseMetadata"]["HTTPStatusCode"]


def unmarked(url, upload, etag):
    client = rig.client()
    client.host = url.removeprefix("http://")
    body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    for _ in range(2):
        try:
            return client("POST", f"/{bucket}/{upload['Key']}", body, {"uploadId": upload["UploadId"]}, {"if-none-match": "*"}).status
        except OSError:
            time.sleep(1)


for complete, pause in (with_boto3, 0), (unmarked, 2.5):
    key = complete.__name__
    name = {"Bucket": bucket, "Key": key}
    s3.put_object(**name, Body=b"there already")
    upload = {**name, "UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"refused")["ETag"]
    relay, url = rig.relay(hold=lambda data: data.startswith(b"POST "))
    relay.breaks_after = 0
    if (status := complete(url, upload, etag)) != 412:
        give_up(f"the completion got {status}")
    time.sleep(pause)
    s3.delete_object(**name)
    time.sleep(pause)
    if not CONTROL:
        say(f"{key}: the first try gets", relay.release())
    if (now := rig.read(bucket, key)) is not None:
        wrong.append(f"{key}: the call got 412, the key was then deleted, and now it is {now}")
verdict(wrong)
