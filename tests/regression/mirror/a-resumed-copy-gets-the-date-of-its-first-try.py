#!/usr/bin/env python3
"""A mirror is stopped after it has sent one part of a large file, which is then renamed. The next run goes on with that
upload, dates the copy by its beginning, and then adds the file again for its true date.

With CONTROL=1 the first run is left out.
"""

import os
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from command_rig import Relay
from sites_rig import CONTROL, give_up, mirror_to, must, say, site, soon, start, verdict
from token_rig import fetch


def has_a_part():
    return b"number" in fetch(f"{second.gateways[0]}/v1/uploads/{blob}", headers={"authorization": "Bearer " + second.token}).body


(first, s3), (second, copy) = site(), site(versioning=True)
saved = s3.put_object(Bucket="reels", Key="take.mov", Body=os.urandom(40 << 20))
blob = saved["ResponseMetadata"]["HTTPHeaders"]["x-shardtide-content-id"]
if not CONTROL:
    line = Relay(urlsplit(second.gateways[0]).port, rate=3 << 20)
    stopped = start(first, *mirror_to(second, to=line.url))
    soon(has_a_part, 60) or give_up("no part is saved")
    stopped.kill()
    "Versions" not in copy.list_object_versions(Bucket="reels") or give_up("the first run has finished")
time.sleep(2)
s3.copy_object(Bucket="reels", Key="master.mov", CopySource="reels/take.mov")
s3.delete_object(Bucket="reels", Key="take.mov")

must(first, *mirror_to(second))
dates = [str(it.head_object(Bucket="reels", Key="master.mov")["LastModified"]) for it in (s3, copy)]
must(first, *mirror_to(second))
say("the dates:", dates, "| the copy's versions:", count := len(copy.list_object_versions(Bucket="reels")["Versions"]))
verdict(["the copy had another date"] * (dates[0] != dates[1]) + ["the file was added twice"] * (count > 1))
