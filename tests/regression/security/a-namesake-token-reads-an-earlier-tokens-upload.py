#!/usr/bin/env python3
"""The token `ingest` of one project has sent a file's parts, as `shardtide put` does, and is revoked before it finishes. Another project gets a token
of that name, with another scope and without --take-over-holds. Given the file's ID, it must not get the file's bytes. Nor may a new `add` token
abort its namesake's upload in S3. CONTROL=1 gives the new tokens other names."""

import json
import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, attempt, give_up, say, verdict

cluster = Cluster()
admin, secret = cluster.boto(), os.urandom(100_000)
for bucket in "film-a", "film-b":
    admin.create_bucket(Bucket=bucket)
# An upload under a wrong ID saves nothing, and its refusal gives the right one.
blob = max(re.findall("[0-9a-f]{64}", cluster.api("PUT", "/v1/blobs/" + "0" * 64, secret).body.decode()))
first = cluster.grant("ingest", "--scope", "film-a")
if cluster.api("PUT", f"/v1/uploads/{blob}/parts/1", secret, first).status != 204:
    give_up("the part was refused")
upload = cluster.boto(cluster.grant("camera", "--scope", "film-a")).create_multipart_upload(Bucket="film-a", Key="cut")["UploadId"]
for name in "ingest", "camera":
    cluster.must("token", "revoke", name)

suffix = "-2" * CONTROL
second = cluster.grant("ingest" + suffix, "--role", "add", "--scope", "film-b")
say("the new token's parts:", json.loads(cluster.api("GET", f"/v1/uploads/{blob}", token=second).body))
say("it finishes, having sent nothing:", cluster.api("POST", f"/v1/uploads/{blob}", {"parts": 1}, second).status)
read = cluster.api("GET", f"/v1/blobs/{blob}", token=second)
say("it reads:", read.status)
camera = cluster.boto(cluster.grant("camera" + suffix, "--role", "add"))
aborted = attempt(camera.abort_multipart_upload, Bucket="film-a", Key="cut", UploadId=upload)
verdict(["a token for film-b has read what a token for film-a sent"] * (read.body == secret)
        + ["an add token has aborted another token's upload"] * isinstance(aborted, dict))
