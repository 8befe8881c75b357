#!/usr/bin/env python3
"""A legal hold gets 400 if its XML's root is `ObjectLockLegalHold`, as early releases of the SDK for JavaScript (v3) write it.

CONTROL=1 names the root `LegalHold`.
"""

import base64
import hashlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from form_rig import CONTROL, start, verdict

cluster, s3 = start(ObjectLockEnabledForBucket=True)
s3.put_object(Bucket="reels", Key="take.mov", Body=b"master")
root = "LegalHold" if CONTROL else "ObjectLockLegalHold"
body = f'<{root} xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>ON</Status></{root}>'.encode()
answer = cluster.client()("PUT", "/reels/take.mov", body, {"legal-hold": ""}, {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()})
verdict([f"the hold gets {answer}"] * (s3.head_object(Bucket="reels", Key="take.mov").get("ObjectLockLegalHoldStatus") != "ON"))
