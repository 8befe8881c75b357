#!/usr/bin/env python3
"""An escape that isn't UTF-8, such as Latin-1's %E9, is read as U+FFFD. So the HTTP API deletes another key than it was given, and S3
stores another tag. In an S3 path it is refused.

CONTROL=1 escapes the letter in UTF-8.
"""

import sys
import urllib.error
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig, wrong = Rig(), []
s3, escaped, other = rig.client(), "caf%C3%A9" if CONTROL else "caf%E9", "caf\ufffd"
rig.admin.put_object(Bucket=rig.bucket("reels", versioning=False), Key=other, Body=b"master")
url = f"{rig.gateways[0]}/v1/buckets/reels/object?key={escaped}"
try:
    status = urllib.request.urlopen(urllib.request.Request(url, headers={"authorization": f"Bearer {rig.token}"}, method="DELETE")).status
except urllib.error.HTTPError as refusal:
    status = refusal.code
if rig.read("reels", other) is None:
    wrong.append(f"a delete of {escaped} got {status}, and has deleted {other!a}")
if s3("PUT", "/reels/tagged", b"master", headers={"x-amz-tagging": f"place={escaped}"}).status == 200:
    tag = s3.must("GET", "/reels/tagged", query={"tagging": ""}).tag("Value")
    wrong += [f"the tag {escaped} was confirmed, and is stored as {tag!a}"] * (tag != "caf\xe9")
verdict(wrong)
