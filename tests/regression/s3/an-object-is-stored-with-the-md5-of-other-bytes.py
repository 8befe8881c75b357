#!/usr/bin/env python3
"""The HTTP API takes any ETag for an object that is sent in parts. S3 then answers 304 to a reader who has other
bytes, and lets a stale If-Match overwrite it. CONTROL=1: the client gives no ETag."""

import hashlib
import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

cluster, _ = site()
s3, old, new = cluster.client(), os.urandom(100_000), os.urandom(100_000)
etag = s3.must("PUT", "/reels/cut.mov", old).headers["etag"]
blob = subprocess.run(["b3sum", "--no-names"], input=new, capture_output=True, check=True).stdout.decode().strip()


def call(method, path, body):
    headers = {"Authorization": "Bearer " + cluster.token, "Content-Type": "application/json"}
    urllib.request.urlopen(urllib.request.Request(cluster.gateways[0] + path, body, headers, method=method))


call("PUT", f"/v1/uploads/{blob}/parts/1", new)
named = {"key": "cut.mov", "id": blob, "etag": None if CONTROL else hashlib.md5(old).hexdigest()}
try:
    call("POST", "/v1/buckets/reels/object", json.dumps({"object": named, "parts": 1}).encode())
except urllib.error.HTTPError as refusal:
    why = refusal.read().decode()
    verdict([]) if "etag" in why.lower() else give_up(why)
value(cluster, "cut.mov") == new or give_up("the object was not replaced")
wrong = []
if s3("GET", "/reels/cut.mov", headers={"If-None-Match": etag}).status == 304:
    wrong.append("a reader who has the old bytes gets 304")
if s3("PUT", "/reels/cut.mov", b"an edit of the old bytes", headers={"If-Match": etag}).status == 200:
    wrong.append("a put with If-Match of the old bytes overwrites the new ones")
verdict(wrong)
