#!/usr/bin/env python3
"""An editor is uploading a master at the second site when the mirror copies an older draft of that key from the first. The editor gets 200, the mirror exits
with 0, and the master is at neither site. In the control the upload ends before the mirror runs. The draft goes in parts."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, mirror_to, run, say, site, token, value, verdict

(first, a), (second, b) = site(), site()
mirror = mirror_to(second, token=token(second, "mirror"))
at = {"Bucket": "reels", "Key": "master.mov"}
a.put_object(**at, Body=b"an old draft" * 2_500_000)
time.sleep(2)
upload = at | {"UploadId": b.create_multipart_upload(**at)["UploadId"]}
parts = [{"PartNumber": 1, "ETag": b.upload_part(**upload, PartNumber=1, Body=b"the master")["ETag"]}]
if not CONTROL:
    run(first, *mirror)
try:
    b.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
except b.exceptions.ClientError as error:
    say("the editor is told:", error)
    verdict([])
code = run(first, *mirror)
say("the copy has", (found := value(second, "master.mov"))[:12])
verdict([f"the confirmed master is at neither site, and the mirror exits with {code}"] * (found != b"the master"))
