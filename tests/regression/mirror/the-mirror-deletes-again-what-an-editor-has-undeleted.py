#!/usr/bin/env python3
"""Only the copy has versioning, as the manual advises. An editor there undeletes a file whose deletion was passed on, and the next run deletes it again.
CONTROL=1 gives the original versioning too."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, mirror_to, must, run, say, site, token, value, verdict

first, a = site(versioning=CONTROL)
second, b = site(versioning=True)
forth = token(second, "mirror", "--role", "write")
key = {"Bucket": "reels", "Key": "film.mov"}

a.put_object(**key, Body=b"the master")
must(first, *mirror_to(second, "--delete", token=forth))
a.delete_object(**key)
must(first, *mirror_to(second, "--delete", token=forth))
time.sleep(1.2)

b.delete_object(**key, VersionId=b.list_object_versions(Bucket="reels")["DeleteMarkers"][0]["VersionId"])
value(second, "film.mov") == b"the master" or give_up("it was not undeleted")
code = run(first, *mirror_to(second, "--delete", token=forth))
found = value(second, "film.mov")
say("the second site answers", found)
verdict([f"the undeleted file is deleted again, and the mirror exited with {code}"] * (found != b"the master"))
