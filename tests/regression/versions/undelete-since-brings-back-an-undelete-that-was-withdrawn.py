#!/usr/bin/env python3
"""With versioning, an `undelete` puts a draft over its master by mistake, and an editor removes that new version by its
ID. `undelete --since` a date before all this puts the draft back, though the key had the master then, and has it now.

With CONTROL=1 the mistake is a put of the draft.
"""

import sys
import time
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, at = Rig(), {"Bucket": "reels", "Key": "cut.mov"}
rig.bucket("reels")
rig.admin.put_object(**at, Body=b"draft")
rig.admin.put_object(**at, Body=b"the master")
time.sleep(0.5)
date = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
time.sleep(0.5)
if CONTROL:
    rig.admin.put_object(**at, Body=b"draft")
else:
    rig.undelete("s3://reels")
rig.read("reels", "cut.mov") == b"draft" or give_up("the draft is not current")
rig.admin.delete_object(**at, VersionId=rig.admin.head_object(**at)["VersionId"])
rig.read("reels", "cut.mov") == b"the master" or give_up("the master is not current")

rig.undelete("s3://reels", "--since", date)
say("the key has", value := rig.read("reels", "cut.mov"))
verdict([] if value == b"the master" else ["the key has lost the value that it had at that date"])
