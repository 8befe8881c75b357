#!/usr/bin/env python3
"""An object with a false ETag (moving-4) is the first version of a key. The second site refuses it at every run, so
`mirror` copies none of that key's later versions. CONTROL=1: the ETag is true."""

import hashlib
import json
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *

(first, s3), (second, _) = site(), site()
s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
blob = subprocess.run(["b3sum", "--no-names"], input=b"draft", capture_output=True, check=True).stdout.decode().strip()


def call(method, path, body):
    headers = {"Authorization": "Bearer " + first.token, "Content-Type": "application/json"}
    urllib.request.urlopen(urllib.request.Request(first.gateways[0] + path, body, headers, method=method))


call("PUT", f"/v1/uploads/{blob}/parts/1", b"draft")
named = {"key": "cut.mov", "id": blob, "etag": hashlib.md5(b"draft" if CONTROL else b"other").hexdigest()}
try:
    call("POST", "/v1/buckets/reels/object", json.dumps({"object": named, "parts": 1}).encode())
except urllib.error.HTTPError as refusal:
    why = refusal.read().decode()
    "etag" in why.lower() or give_up(why)
s3.put_object(Bucket="reels", Key="cut.mov", Body=b"master")
for _ in range(2):
    run(first, *mirror_to(second))
verdict([] if value(second, "cut.mov") == b"master" else ["after two runs the second site lacks the master"])
