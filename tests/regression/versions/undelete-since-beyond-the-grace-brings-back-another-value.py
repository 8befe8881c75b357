#!/usr/bin/env python3
"""A faulty job overwrites a master in a versioned bucket, and again after the grace period, which is 10 s here.

`undelete --since` a date before both brings back the job's first output and exits with 0, though the master is still
a version of the key. CONTROL=1 keeps the grace of a week.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig = Rig()
where = {"Bucket": rig.bucket("reels"), "Key": "master.mov"}
if not CONTROL and rig.run("retention", "--grace", "10s").returncode:
    give_up("the grace can't be set")
job = rig.user("job")
rig.admin.put_object(**where, Body=b"the master")
saved = time.time()
time.sleep(4)
job.put_object(**where, Body=b"rubbish")
time.sleep(14)
job.put_object(**where, Body=b"more rubbish")

done = rig.undelete("s3://reels", "--since", f"{time.time() - saved - 1:.0f}s")
now = rig.read("reels", "master.mov")
verdict([f"it exits with 0, and the key has {now}"] * (done.returncode == 0 and now != b"the master"))
