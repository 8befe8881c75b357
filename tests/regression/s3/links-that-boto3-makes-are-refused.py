#!/usr/bin/env python3
"""Links that boto3 makes with its defaults for a bucket, and a link that names its download with an accent.
Needs boto3. CONTROL=1 leaves the accent out."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, verdict
from s3_client import Answer
from s3_rig import Cluster, isolate
import urllib.request

isolate()
import boto3

cluster = Cluster("--nodes", "10")
os.environ.update(cluster.env())
s3 = boto3.client("s3", region_name="shardtide")
s3.create_bucket(Bucket="reels")
s3.put_object(Bucket="reels", Key="a.mov", Body=b"frames")
name = "Amelie.mov" if CONTROL else "Amélie.mov"
wrong = []
for operation, method, more in (("list_objects", "GET", {}), ("list_objects_v2", "GET", {}), ("head_bucket", "HEAD", {}),
                                ("get_object", "GET", {"Key": "a.mov", "ResponseContentDisposition": f'attachment; filename="{name}"'})):
    link = s3.generate_presigned_url(operation, {"Bucket": "reels", **more})
    try:
        print(operation, urllib.request.urlopen(urllib.request.Request(link, method=method)).status)
    except urllib.error.HTTPError as error:
        wrong.append(f"{operation}: {Answer(error.code, {}, error.read())}")
verdict(wrong)
