#!/usr/bin/env python3
"""Ada saves a file before its bucket has versioning. Bob saves the same bytes with other metadata, and that version is
removed by its ID. After an overwrite, the editors' page offers Download for Bob's version, and none for Ada's.

With CONTROL=1 Bob's bytes differ.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import EditorsPage
from outage_rig import until
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, at = Rig(), {"Bucket": "reels", "Key": "notes.txt"}
rig.bucket("reels", versioning=False)
rig.user("ada").put_object(**at, Body=b"draft", Metadata={"rights": "cleared"})
rig.versioning("reels", "Enabled")
mistake = rig.user("bob").put_object(**at, Body=b"other" if CONTROL else b"draft", Metadata={"rights": "wrong"})
rig.admin.delete_object(**at, VersionId=mistake["VersionId"])
rig.admin.put_object(**at, Body=b"the final cut")
page = EditorsPage(rig)
until(lambda: page.js("!!document.querySelector('#entries button.name')"), 30) or give_up("the file is not listed")
page.js("document.querySelector('#entries button.name').click()")
rows = "Array.from(document.querySelectorAll('table.versions tr'), (it) => it.innerText)"
until(lambda: page.js(rows), 30) or give_up("no version is listed")
say(page.js(rows))
is_right = ["by ada" in it for it in page.js(rows) if "Download" in it] == [True]
verdict([] if is_right else ["the page shows the removed version as the one that versioning keeps"])
