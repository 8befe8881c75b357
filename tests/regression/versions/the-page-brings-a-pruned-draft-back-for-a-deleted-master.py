#!/usr/bin/env python3
"""A file with a draft and a master is deleted from a bucket with versioning, and the grace of that ends. The draft is
then removed, as a lifecycle rule would. The editors' page lists the file as just deleted, and brings the draft back.

With CONTROL=1 the grace of the deletion isn't over.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import EditorsPage
from outage_rig import until
from undo_rig import CONTROL, Rig, give_up, say, verdict


def grace(length):
    rig.run("retention", "--grace", length).returncode == 0 or give_up("the grace can't be set")


def plan():
    return rig.run("undelete", "s3://reels", "--dry-run").stdout


rig, at = Rig(), {"Bucket": "reels", "Key": "cut.mov"}
rig.bucket("reels")
draft = rig.admin.put_object(**at, Body=b"draft")["VersionId"]
rig.admin.put_object(**at, Body=b"the master")
rig.admin.delete_object(**at)
if not CONTROL:
    grace("2s")
    until(lambda: "nothing to bring back" in plan(), 30) or give_up("the grace doesn't end")
    time.sleep(3)
    grace("1h")
rig.admin.delete_object(**at, VersionId=draft)
say("the command's plan:", plan().strip())

page = EditorsPage(rig)
shown = "document.getElementById('shown').innerText"
until(lambda: page.js(shown) == "No files here.", 30) or give_up("the bucket is not listed")
page.js("document.getElementById('deleted').click()")
until(lambda: page.js(shown) in ("No deleted files.", "1 in all"), 30) or give_up(f"the page shows {page.js(shown)}")
say("the page:", page.js("document.getElementById('entries').innerText"))
if page.js(shown) == "1 in all":
    page.js("document.getElementById('restore-all').click()")
    until(lambda: rig.read("reels", "cut.mov"), 15)
say("the key has", value := rig.read("reels", "cut.mov"))
verdict(["the deletion of the master was undone with its draft"] if value == b"draft" else [])
