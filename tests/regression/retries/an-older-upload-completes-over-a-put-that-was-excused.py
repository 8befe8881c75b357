#!/usr/bin/env python3
"""An upload of a draft begins. A machine whose clock is two minutes slow then puts the master again, and is told 200.
The draft's completion must get 400, since the key has other bytes from an upload that began later.

Both machines have one token. CONTROL=1 gives the second the right time.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, say, verdict

rig = Rig()
first, second, path = rig.client(), rig.client(), f"/{rig.bucket('reels', versioning=False)}/cut"
second.ahead = 0 if CONTROL else -120
first.must("PUT", path, b"master")
upload = {"uploadId": first.must("POST", path, query={"uploads": ""}).tag("UploadId")}
etag = first.must("PUT", path, b"draft", upload | {"partNumber": 1}).headers["etag"]
put = second("PUT", path, b"master")
parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
completion, left = first("POST", path, parts.encode(), upload), rig.read("reels", "cut")
say(f"the put got {put.status}, the older upload's completion got {completion.status}, and the key has {left}")
verdict(["an upload that began earlier has replaced a confirmed put"] if put.status == 200 and left != b"master" else [])
