#!/usr/bin/env python3
"""With versioning suspended, an `undelete --no-overwrite` that prints only `restore` removes the key's oldest version.

That is the null version, from before versioning was turned on. CONTROL=1 doesn't suspend versioning.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, say, verdict

rig = Rig()
s3, name = rig.admin, {"Bucket": rig.bucket("reels", versioning=False), "Key": "film.mov"}
s3.put_object(**name, Body=b"original")
rig.versioning("reels", "Enabled")
s3.put_object(**name, Body=b"new cut")
s3.delete_object(**name)
if not CONTROL:
    rig.versioning("reels", "Suspended")
rig.undelete("s3://reels", "--no-overwrite")
values = [rig.read("reels", "film.mov", version) for version in rig.versions("reels")[0]]
say("the key's versions are", values)
verdict(["the original, which nobody deleted, is no longer a version"] * (b"original" not in values))
