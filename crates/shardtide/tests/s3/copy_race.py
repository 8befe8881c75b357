"""Copies race the deletion of their source, whose blob has no grace period. None may be put off."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from botocore.exceptions import ClientError
from rig import client

s3 = client()
s3.create_bucket(Bucket="reels")
source = {"Bucket": "reels", "Key": "source"}


def copy(key, body):
    try:
        s3.copy_object(Bucket="reels", Key=key, CopySource=source)
    except ClientError as refusal:
        assert refusal.response["Error"]["Code"] == "NoSuchKey", refusal
    else:
        assert s3.get_object(Bucket="reels", Key=key)["Body"].read() == body


until = time.monotonic() + 20
with ThreadPoolExecutor(1) as pool:
    for turn in range(200):
        if time.monotonic() > until:
            break
        body = os.urandom(100)
        s3.put_object(**source, Body=body)
        copying = pool.submit(copy, f"copy-{turn}", body)
        time.sleep(turn % 10 / 2000)
        s3.delete_object(**source)
        copying.result()
