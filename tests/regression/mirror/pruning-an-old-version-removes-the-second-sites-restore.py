#!/usr/bin/env python3
"""An editor at the second site restores an earlier cut. The first site then prunes its noncurrent version, and `mirror --delete` removes the editor's.
CONTROL=1 leaves the pruning out."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, mirror_to, must, run, say, site, token, value, verdict

first, a = site(versioning=True)
second, b = site(versioning=True)
forth = token(second, "mirror", "--role", "write")
key = {"Bucket": "reels", "Key": "cut.mov"}

old = a.put_object(**key, Body=b"the good cut")["VersionId"]
a.put_object(**key, Body=b"a bad cut")
must(first, *mirror_to(second, "--delete", token=forth))
time.sleep(1.5)

b.put_object(**key, Body=b"the good cut", Metadata={"approved-by": "ada"})
run(first, *mirror_to(second, "--delete", token=forth)) == 1 or give_up("the editor's work was not reported")
time.sleep(1.5)

if not CONTROL:
    a.delete_object(**key, VersionId=old)
code = run(first, *mirror_to(second, "--delete", token=forth))
found = value(second, "cut.mov")
say("the second site has", found, "and", len(b.list_object_versions(Bucket="reels")["Versions"]), "version(s)")
verdict([f"the editor's version is gone from the second site, and the mirror exited with {code}"] * (found != b"the good cut"))
