#!/usr/bin/env python3
"""A key has the master, and an upload of a draft to it begins. The master is then put again, and is called saved.
The draft's completion must get 400, as it does if that put is S3's, by a token that may write.

Shown for `put --to` of the same file, of the file with a new date, and for an `add` token's put.
CONTROL=1 makes each of them such a put of S3's.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, wrong = Rig(), []
s3, file = rig.client(), Path(rig.work, "cut.mov")
camera = rig.user("camera", "add")
rig.bucket("reels", versioning=False)
file.write_bytes(b"master")


def put_to(key):
    if (done := rig.run("put", file, "--to", f"s3://reels/{key}")).returncode:
        give_up(done.stderr)


def touch_and_put_to(key):
    os.utime(file, (1e9, 1e9))
    put_to(key)


def put_by(client):
    return lambda key: client.put_object(Bucket="reels", Key=key, Body=b"master")


for key, put, put_again in ("skipped", put_to, put_to), ("touched", put_to, touch_and_put_to), ("added", put_by(camera), put_by(camera)):
    put(key)
    path = f"/reels/{key}"
    upload = {"uploadId": s3.must("POST", path, query={"uploads": ""}).tag("UploadId")}
    etag = s3.must("PUT", path, b"draft", upload | {"partNumber": 1}).headers["etag"]
    (put_by(rig.admin) if CONTROL else put_again)(key)
    parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    completion, left = s3("POST", path, parts.encode(), upload), rig.read("reels", key)
    say(f"{key}: the older upload's completion got {completion.status}, and the key has {left}")
    if left != b"master":
        wrong.append(f"{key}: an upload that began earlier has replaced a file that was called saved")
verdict(wrong)
