#!/usr/bin/env python3
"""AWS's SDK for PHP loses the answer to a put or a delete, and an editor saves the key. The retry undoes that, though it is marked.

The headers are those of version 3.391.0 on its defaults. CONTROL=1 gives them the names that AWS's other SDKs use.
"""

import sys
import time
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig, wrong = Rig(), []
php, editor, bucket = rig.client(), rig.user("ada"), rig.bucket("reels", versioning=False)


def marks(call, retries):
    if CONTROL:
        return {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={retries + 1}"}
    return {"aws-sdk-invocation-id": call, "aws-sdk-retry": f"{retries}/{retries * 57}"}


for method, body in ("PUT", b"draft"), ("DELETE", None):
    key, call = f"{method}.mov", uuid.uuid4().hex
    editor.put_object(Bucket=bucket, Key=key, Body=b"the first cut")
    php.must(method, f"/reels/{key}", body, headers=marks(call, 0))
    editor.put_object(Bucket=bucket, Key=key, Body=b"the master")
    time.sleep(1)
    retry = php(method, f"/reels/{key}", body, headers=marks(call, 1))
    if (found := rig.read(bucket, key)) != b"the master":
        wrong.append(f"the retry of a {method} got {retry}, and in place of the confirmed master the key has {found}")
verdict(wrong)
