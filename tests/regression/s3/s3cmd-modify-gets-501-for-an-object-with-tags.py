#!/usr/bin/env python3
"""`s3cmd modify` gets 501 for any object that has a tag. It sends back the `x-amz-tagging-count` that its HEAD got.

CONTROL=1 gives the object no tag.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig = Rig()
name = {"Bucket": rig.bucket("reels", versioning=False), "Key": "film.mov"}
rig.admin.put_object(**name, Body=b"master", **({} if CONTROL else {"Tagging": "project=dune"}))
done = rig.tool("s3cmd", "modify", "--add-header=Cache-Control:no-cache", "s3://reels/film.mov")
verdict([done.stderr.strip()] * (done.returncode != 0 or rig.admin.head_object(**name).get("CacheControl") != "no-cache"))
