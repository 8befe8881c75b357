#!/usr/bin/env python3
"""The editors' page uploads two large files in Firefox. Meanwhile one is rewritten, and the other is still being copied.
It counts both as saved. The archive has a mix of the first one's old and new bytes, and only the second one's beginning.

With CONTROL=1 neither changes.
"""

import os
import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import FirefoxPage
from command_rig import Relay, wait_for
from token_rig import CONTROL, Cluster, give_up, say, verdict

cluster, middle = Cluster(), os.urandom(128 << 20)
s3, line = cluster.client(), Relay(urlsplit(cluster.gateways[0]).port, rate=2 << 20)
s3.must("PUT", "/reels")
page = FirefoxPage(cluster, line.url)
cut, take = Path(cluster.file("cut.mov", b"draft" + middle + b"draft")), Path(cluster.file("take.mov", middle[:33 << 20]))
page.add(cut)
wait_for(lambda: line.up > 24 << 20, "the first parts", 60)
page.add(take)
wait_for(lambda: "of 2 files" in page.uploads(), "the second file")
if not CONTROL:
    with cut.open("r+b") as rewritten, take.open("ab") as growing:
        rewritten.write(b"final" + middle + b"final")
        growing.write(b"the end")
line.rate = None
wait_for(lambda: "Close" in page.uploads(), "the end of the uploads", 120)
say("the page shows", repr(page.uploads()))

wrong = []
for file in cut, take:
    saved = s3("GET", "/reels/" + file.name)
    saved.status in (200, 404) or give_up(saved)
    if saved.status == 200 and saved.body != file.read_bytes() and f"reels/{file.name}" not in page.uploads():
        wrong.append(f"{file.name} has {file.stat().st_size} bytes, and is saved as {len(saved.body)}: {saved.body[:5]} … {saved.body[-5:]}")
verdict(wrong)
