#!/usr/bin/env python3
"""An application's clock is 5 minutes slow, which S3 allows. It hands out a link, the upload by the link succeeds, and it
then moves the object with boto3's defaults. Nothing else touches the key, and there is no fault.
Needs boto3 and faketime. CONTROL=1 has the clock right."""
import os, shutil, subprocess, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

APPLICATION = """
import boto3, time, urllib.request
s3 = boto3.client("s3", region_name="shardtide")
link = s3.generate_presigned_url("put_object", {"Bucket": "reels", "Key": "incoming", "ContentType": "video/mp4"})
urllib.request.urlopen(urllib.request.Request(link, b"frames", {"Content-Type": "video/mp4"}, method="PUT"))
time.sleep(10)
for name, call in (("copy to a new key", lambda: s3.copy_object(Bucket="reels", Key="final", CopySource="reels/incoming")),
                   ("delete", lambda: s3.delete_object(Bucket="reels", Key="incoming"))):
    try:
        call()
    except s3.exceptions.ClientError as error:
        print(name + ", 10 s or more after the upload:", error)
"""
isolate()
shutil.which("faketime") or give_up("faketime is not installed")
cluster = Cluster("--nodes", "10")
cluster.client().must("PUT", "/reels")
ran = subprocess.run(["faketime", "-f", "+0" if CONTROL else "-300", sys.executable, "-c", APPLICATION],
                     env=cluster.env(), capture_output=True, text=True)
ran.returncode == 0 or give_up(ran.stderr)
verdict(ran.stdout.splitlines())
