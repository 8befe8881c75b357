#!/usr/bin/env python3
"""A file with one version is deleted, and its delete marker is removed. The editors' page lists the version that the
file has as an earlier one, and offers to bring it back.

With CONTROL=1 the file is never deleted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import EditorsPage
from outage_rig import until
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, at = Rig(), {"Bucket": "reels", "Key": "notes.txt"}
rig.bucket("reels")
rig.admin.put_object(**at, Body=b"the only cut")
if not CONTROL:
    rig.admin.delete_object(**at, VersionId=rig.admin.delete_object(**at)["VersionId"])
page = EditorsPage(rig)
until(lambda: page.js("!!document.querySelector('#entries button.name')"), 30) or give_up("the file is not listed")
page.js("document.querySelector('#entries button.name').click()")
shown = "document.querySelector('dialog .versions')?.innerText"
until(lambda: page.js(shown), 30) or give_up("the versions are not shown")
say("earlier versions:", page.js(shown))
verdict([] if page.js(shown) == "None." else ["the key has had one version, and the page lists an earlier one"])
