#!/usr/bin/env python3
"""The editors' page is stopped after a file's first part. The end of the file is then edited, and it is added again.
The page goes on with the old upload, so the new bytes get the old file's date, and `get` gives the file that.

With CONTROL=1 the beginning of the file is edited too.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import EditorsPage
from outage_rig import until
from token_rig import CONTROL, Cluster, give_up, say, verdict


def has_a_part():
    upload = s3.must("GET", "/reels", query={"uploads": ""}).tag("UploadId")
    return upload and s3.must("GET", "/reels/cut.mov", query={"uploadId": upload}).tag("PartNumber")


def write(content, date):
    file.write_bytes(content)
    os.utime(file, (date, date))


cluster, beginning = Cluster(), os.urandom(32 << 20)
s3, file, fetched = cluster.client(), Path(cluster.work, "cut.mov"), Path(cluster.work, "fetched.mov")
s3.must("PUT", "/reels")
page = EditorsPage(cluster)
page.call("Network.enable")
page.call("Network.setBlockedURLs", urls=["*partNumber=2*"])
write(beginning + b"draft", 1_700_000_000)
page.add(file)
until(has_a_part, 60) or give_up("no part is saved")
page.js("document.getElementById('stop').click()")
page.call("Network.setBlockedURLs", urls=[])

write((beginning[::-1] if CONTROL else beginning) + b"final", 1_750_000_000)
page.add(file)
until(lambda: "1 of 1 file saved" in page.uploads(), 60) or give_up(f"the page shows {page.uploads()!r}")
cluster.must("get", "s3://reels/cut.mov", "-o", str(fetched))
fetched.read_bytes() == file.read_bytes() or verdict(["the bytes differ"])
dates = [it.stat().st_mtime for it in (file, fetched)]
say("the dates of the file and of its download:", dates)
verdict([] if dates[0] == dates[1] else ["the final cut has the draft's date"])
