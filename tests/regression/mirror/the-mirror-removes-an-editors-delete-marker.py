#!/usr/bin/env python3
"""A file was once deleted and brought back at the first site. An editor later deletes it at the second, and `mirror --delete` removes that delete marker.
CONTROL=1 leaves the first site's deletion out."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, mirror_to, must, run, say, site, token, value, verdict

first, a = site(versioning=True)
second, b = site(versioning=True)
forth = token(second, "mirror", "--role", "write")
key = {"Bucket": "reels", "Key": "film.mov"}

a.put_object(**key, Body=b"the film")
if not CONTROL:
    a.delete_object(**key, VersionId=a.delete_object(**key)["VersionId"])
must(first, *mirror_to(second, "--delete", token=forth))
time.sleep(1.2)

b.delete_object(**key)
code = run(first, *mirror_to(second, "--delete", token=forth))
found = value(second, "film.mov")
say("the second site answers", found)
verdict([f"the editor's deletion is undone, and the mirror exited with {code}"] * (found != 404))
