"""Every kind of upload begins while the only coordinator, whose pid is given, is away."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import client

s3 = client()
s3.create_bucket(Bucket="reels")
source, plain, fresh, copy, *in_parts = ({"Bucket": "reels", "Key": key} for key in "abcdef")
s3.put_object(**source, Body=b"source")
begun, whole = (at | {"UploadId": s3.create_multipart_upload(**at)["UploadId"]} for at in in_parts)
parts = [{"PartNumber": 1, "ETag": s3.upload_part(**whole, PartNumber=1, Body=b"1")["ETag"]}]

os.kill(int(sys.argv[1]), signal.SIGKILL)
time.sleep(0.3)
with ThreadPoolExecutor(6) as pool:
    uploads = [
        pool.submit(s3.put_object, **plain, Body=b"plain"),
        pool.submit(s3.put_object, **fresh, Body=b"fresh", IfNoneMatch="*"),
        pool.submit(s3.copy_object, **copy, CopySource=source),
        pool.submit(s3.upload_part, **begun, PartNumber=1, Body=b"part"),
        pool.submit(s3.upload_part_copy, **begun, PartNumber=2, CopySource=source),
        pool.submit(s3.complete_multipart_upload, **whole, MultipartUpload={"Parts": parts}),
    ]
    time.sleep(1)
    subprocess.run(["shardtide", "local", "start", "--dir", "cluster", "coordinator-0"], check=True)
    for upload in uploads:
        upload.result()
