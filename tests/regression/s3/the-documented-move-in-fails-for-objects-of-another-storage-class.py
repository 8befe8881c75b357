#!/usr/bin/env python3
"""The old store, here MinIO, has a master in a class other than STANDARD. moving.md's `rclone copy --metadata` passes that class on,
with a recent rclone, and gets 501 at every try. CONTROL=1: the master's class is STANDARD."""

import atexit
import os
import shutil
import subprocess
import sys
from pathlib import Path

import boto3

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

cluster, _ = site()
key = "old-stores-key"
env = dict(os.environ, HOME=cluster.work, MINIO_ROOT_USER=key, MINIO_ROOT_PASSWORD=key, MINIO_BROWSER="off", AWS_EC2_METADATA_DISABLED="true")
minio = [shutil.which("minio") or give_up("no MinIO"), "server", cluster.work + "/old", "--address", "127.0.0.1:9000"]
atexit.register(subprocess.Popen(minio, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
old = boto3.client("s3", endpoint_url="http://127.0.0.1:9000", aws_access_key_id=key, aws_secret_access_key=key, region_name="us-east-1")
time.sleep(5)
old.create_bucket(Bucket="reels")
old.put_object(Bucket="reels", Key="cut.mov", Body=b"master", StorageClass="STANDARD" if CONTROL else "REDUCED_REDUNDANCY")
for name, provider, url, (access, secret) in ("OLD", "Minio", "http://127.0.0.1:9000", (key, key)), ("NEW", "Other", cluster.s3[0], cluster.key):
    remote = {"TYPE": "s3", "PROVIDER": provider, "ENDPOINT": url, "ACCESS_KEY_ID": access, "SECRET_ACCESS_KEY": secret}
    env |= {f"RCLONE_CONFIG_{name}_{field}": it for field, it in remote.items()}

# The page's own line, so that a better one passes too.
with open(os.environ["SHARDTIDE_SOURCE"] + "/docs/moving.md") as page:
    command = next(line for line in page if line.startswith("rclone copy")).split("#")[0].replace("trailers", "reels")
say(command.strip(), "exits with", subprocess.run(command.split(), env=env, check=False).returncode)
verdict([f"the new store answers {value(cluster, 'cut.mov')}"] * (value(cluster, "cut.mov") != b"master"))
