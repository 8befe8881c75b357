#!/usr/bin/env python3
"""`undelete --since 1h` can't tell which of two versions is wanted, restores the withdrawn one, and says how to
choose the other. That command changes nothing, and exits with 0. CONTROL=1: the first run has no `--since`."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import *

rig = Rig()
s3, bucket, keys = rig.admin, rig.bucket("reels"), ["a.mov", "b.mov"]
written = [(key, s3.put_object(Bucket=bucket, Key=key, Body=body)["VersionId"]) for body in (b"master", b"bad") for key in keys]
for key, version in reversed(written):
    s3.delete_object(Bucket=bucket, Key=key, VersionId=version)
first = rig.undelete("s3://reels", *([] if CONTROL else ["--since", "1h"]))
offer = re.search(rf"{written[0][1]} .* current until (\S+)", first.stdout) or give_up("the master was not offered")
second = rig.undelete("s3://reels/a.mov", "--since", offer[1])
found = rig.read(bucket, "a.mov")
verdict([f"the master was chosen, with exit {second.returncode}, but the key has {found}"] * (found != b"master"))
