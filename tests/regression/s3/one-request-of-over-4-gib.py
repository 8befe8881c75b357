#!/usr/bin/env python3
"""4.3 GB in one request. HOW is native, put, part (followed by a small one, with a CRC of the whole) or copy (of a part).
Needs boto3, curl, b3sum and 12 GB in $TMPDIR, or 18 GB for a copy."""
import base64, json, os, signal, subprocess, sys, zlib
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import verdict
from s3_rig import Cluster, isolate
import boto3, botocore.config

isolate()
signal.alarm(1500)
how, size = os.environ.get("HOW", "part"), (1 << 32) + 5_000_001
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10", "--code", "grid")
os.environ.update(cluster.env()), os.chdir(cluster.work)
shell = lambda line: subprocess.check_output(["bash", "-o", "pipefail", "-c", line], text=True).strip()
shell(f"echo seed | b3sum --raw --length {size} > master")
s3, at = boto3.client("s3", config=botocore.config.Config(read_timeout=600, retries={"total_max_attempts": 1})), {"Bucket": "reels", "Key": "a"}
curl = f"curl -fsS -H 'Authorization: Bearer {cluster.token}' {cluster.gateways[0]}/v1/blobs"
s3.create_bucket(Bucket="reels")
if how == "native":
    id = json.loads(shell(f"{curl} -T master"))["id"]
else:
    how == "part" or s3.put_object(**at, Body=open("master", "rb"))
    if how != "put":
        upload = at | {"UploadId": s3.create_multipart_upload(**at, ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")["UploadId"]}
        if how == "part":
            first = s3.upload_part(**upload, PartNumber=1, Body=open("master", "rb"))
        else:
            first = s3.upload_part_copy(**upload, PartNumber=1, CopySource=at, CopySourceRange=f"bytes=0-{size - 1}")["CopyPartResult"]
        parts = first, s3.upload_part(**upload, PartNumber=2, Body=b"tail")
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": n, "ETag": it["ETag"]} for n, it in enumerate(parts, 1)]})
        shell("printf tail >> master")
    head, crc, file = s3.head_object(**at, ChecksumMode="ENABLED"), 0, open("master", "rb")
    while data := file.read(1 << 24):
        crc = zlib.crc32(data, crc)
    if (head["ContentLength"], head["ChecksumCRC32"]) != (file.tell(), base64.b64encode(crc.to_bytes(4, "big")).decode()):
        verdict([head])
    id = head["ResponseMetadata"]["HTTPHeaders"]["x-shardtide-content-id"]
whole, end = shell("b3sum --no-names master"), shell(f"tail -c +{(1 << 32) - 9} master | b3sum --no-names")
found = id, shell(f"{curl}/{id} | b3sum --no-names"), shell(f"{curl}/{id} -r {(1 << 32) - 10}- | b3sum --no-names")
verdict([found] * (found != (whole, whole, end)))
