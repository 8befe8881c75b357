#!/usr/bin/env python3
"""A bucket has 1,000 open uploads, each with a long key, headers and tags, all within the limits. ListMultipartUploads then gets
400 InvalidArgument for every token, so the tools that clear such uploads away can't find them.

CONTROL=1 leaves the tags out.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, give_up, in_memory, isolate, s3_for, say, verdict

isolate()
in_memory()
F = fleet()
admin, writer = s3_for(F), s3_for(F, "writer")
admin.must("PUT", "/reels")
headers = {"x-amz-meta-notes": "m" * 2000, "content-disposition": "d" * 6000}
if not CONTROL:
    tags = [(f"{i}" + "映" * 127, "像" * 256) if i < 5 else (f"{i}" + "k" * 127, "v" * 256) for i in range(10)]
    headers["x-amz-tagging"] = "&".join(f"{quote(key)}={quote(value)}" for key, value in tags)
with ThreadPoolExecutor(16) as pool:
    if set(pool.map(lambda n: writer("POST", f"/reels/{'k' * 1000}{n}", query={"uploads": ""}, headers=headers).status, range(1000))) != {200}:
        give_up("an upload could not be begun")
answer = admin("GET", "/reels", query={"uploads": ""})
say("the admin's listing:", answer)
verdict([] if answer.status == 200 else ["a valid listing was refused"])
