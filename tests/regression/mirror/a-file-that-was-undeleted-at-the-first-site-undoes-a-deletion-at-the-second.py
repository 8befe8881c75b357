#!/usr/bin/env python3
"""Only the copy has versioning. A mirrored file is deleted and undeleted at the first site, and then deleted at the second. The next run brings it back
there, and exits with 0. CONTROL=1 leaves out the first site's deletion."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, mirror_to, must, run, say, site, value, verdict

first, a = site()
second, b = site(versioning=True)
key = {"Bucket": "reels", "Key": "film.mov"}

a.put_object(**key, Body=b"the master")
must(first, *mirror_to(second, "--delete"))
if not CONTROL:
    a.delete_object(**key)
    must(first, "undelete", "s3://reels/film.mov", "--yes")
value(first, "film.mov") == b"the master" or give_up("it was not undeleted")

b.delete_object(**key)
code = run(first, *mirror_to(second, "--delete"))
found = value(second, "film.mov")
say("the second site answers", found)
verdict(["the deleted file is back, and the mirror exited with 0"] * (found == b"the master" and code == 0))
