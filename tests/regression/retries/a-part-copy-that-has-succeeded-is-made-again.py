#!/usr/bin/env python3
"""boto3's UploadPartCopy is held up before a gateway, and its retry succeeds. The source is then replaced, and the first try arrives.
CONTROL=1 leaves the source alone. Needs boto3."""
import http.client, os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, verdict
from s3_rig import Cluster, boto, isolate

isolate()
import botocore.exceptions
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, held = boto(cluster, cluster.s3[0]), []
s3.create_bucket(Bucket="reels")
s3.put_object(Bucket="reels", Key="upload", Body=b"MASTER")
at = dict(Bucket="reels", Key="final", UploadId=s3.create_multipart_upload(Bucket="reels", Key="final")["UploadId"])


def hold_the_first(request, **_):
    """What a cut link or a proxy does."""
    if not held:
        held.append(request)
        time.sleep(10)
        raise botocore.exceptions.ReadTimeoutError(endpoint_url=request.url)


s3.meta.events.register("before-send.s3.UploadPartCopy", hold_the_first)
tag = s3.upload_part_copy(PartNumber=1, CopySource="reels/upload", **at)["CopyPartResult"]["ETag"]
CONTROL or s3.put_object(Bucket="reels", Key="upload", Body=b"the next draft")
late, url = http.client.HTTPConnection(urlsplit(cluster.s3[0]).netloc, timeout=30), urlsplit(held[0].url)
late.request("PUT", f"{url.path}?{url.query}", None, dict(held[0].headers))
print("the first try gets", late.getresponse().status)
try:
    s3.complete_multipart_upload(MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": tag}]}, **at)
except botocore.exceptions.ClientError as refusal:
    verdict([f"the acknowledged part has been replaced: {refusal}"])
verdict([])
