#!/usr/bin/env python3
"""The same `undelete`, run again as the manual advises, takes back what it has just brought back.

That holds for `--since`, once its window has moved past the first bad edit, and always for `--undo`.
The buckets have no versioning. CONTROL=1 runs each command once.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig, wrong = Rig(), []


def put(bucket, value):
    rig.admin.put_object(Bucket=bucket, Key="film.mov", Body=value)


def twice(bucket, *flags, again_at=0):
    rig.undelete(f"s3://{bucket}", *flags)
    if rig.read(bucket, "film.mov") != b"master":
        give_up("the first run didn't bring back the master")
    time.sleep(max(0, again_at - time.time()))
    if not CONTROL:
        rig.undelete(f"s3://{bucket}", *flags)
    if (now := rig.read(bucket, "film.mov")) != b"master":
        wrong.append(f"the second `undelete {' '.join(flags)}` has replaced the master with {now}")


put(rig.bucket("since", versioning=False), b"master")
time.sleep(16)
put("since", b"garbage")
began = time.time()
time.sleep(8)
rig.admin.delete_object(Bucket="since", Key="film.mov")
twice("since", "--since", "15s", again_at=began + 16)

put(rig.bucket("undo", versioning=False), b"draft")
put("undo", b"master")
rig.undelete("s3://undo")
twice("undo", "--undo")
verdict(wrong)
