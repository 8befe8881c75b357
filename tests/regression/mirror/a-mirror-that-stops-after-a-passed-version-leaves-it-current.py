#!/usr/bin/env python3
"""A versioned key has a master, with new metadata, at both sites. An older upload then ends at the first, and goes under it. The mirror adds that rough cut to
the copy, and loses its line before it adds the master again. The next run must put the master back on top. In the control the line holds."""

import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from relay import Relay
from sites_rig import CONTROL, give_up, mirror_to, must, run, say, site, soon, start, token, value, verdict

(first, a), (second, b) = site(versioning=True), site(versioning=True)
own, at = token(second, "mirror"), {"Bucket": "reels", "Key": "master.mov"}
upload = at | {"UploadId": a.create_multipart_upload(**at)["UploadId"]}
parts = [{"PartNumber": 1, "ETag": a.upload_part(**upload, PartNumber=1, Body=b"a rough cut")["ETag"]}]
a.put_object(**at, Body=b"the master")
time.sleep(2)
a.copy_object(**at, CopySource=at, MetadataDirective="REPLACE", Metadata={"approved": "yes"})
must(first, *mirror_to(second, token=own))
a.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
say([(it["Size"], str(it["LastModified"])) for it in a.list_object_versions(Bucket="reels")["Versions"]])
if not CONTROL:
    writes = []
    relay = Relay(9100, urlsplit(second.gateways[0]).port, hold=lambda it: b"/object HTTP" in it[:60] and not it.startswith(b"GET") and (writes.append(it) or len(writes) == 2))
    mirror = start(first, *mirror_to(second, token=own, to="http://127.0.0.1:9100"), stdout=subprocess.DEVNULL)
    soon(lambda: relay.held) or give_up("no second write")
    mirror.kill()
    say("meanwhile the copy has", value(second, "master.mov"))
codes = [run(first, *mirror_to(second, token=own)) for _ in range(2)]
found = value(second, "master.mov")
wrong = [f"the copy serves {found}, and the mirror exits with {codes}"] * (found != b"the master")
if wrong:
    run(second, *mirror_to(first, token=token(first, "back")))
    found = value(first, "master.mov")
    wrong += [f"after mirroring it back, as the error advises, the first site serves {found}"] * (found != b"the master")
verdict(wrong)
