#!/usr/bin/env python3
"""A file from before its bucket had versioning is overwritten. The editors' page lists two earlier versions of it.

With CONTROL=1 the bucket has versioning from the start.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import EditorsPage
from outage_rig import until
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
rig.bucket("reels", versioning=CONTROL)
rig.admin.put_object(Bucket="reels", Key="notes.txt", Body=b"draft")
rig.versioning("reels", "Enabled")
rig.admin.put_object(Bucket="reels", Key="notes.txt", Body=b"the final cut")
page = EditorsPage(rig)
until(lambda: page.js("!!document.querySelector('#entries button.name')"), 30) or give_up("the file is not listed")
page.js("document.querySelector('#entries button.name').click()")
rows = "Array.from(document.querySelectorAll('table.versions tr'), (it) => it.innerText)"
until(lambda: page.js(rows), 30) or give_up("no version is listed")
say(page.js(rows))
verdict([] if len(page.js(rows)) == 1 else ["the key has one earlier version, and the page lists more"])
