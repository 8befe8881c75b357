#!/usr/bin/env python3
"""A faulty job overwrites a master in a versioned bucket, and an editor saves a new cut after the grace period, which is 15 s here.
The ledger is rebuilt. `undelete --since` a date before the job then replaces the new cut with the job's output, and exits with 0.

CONTROL=1: the cluster is only restarted, and the date is refused.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, verdict

rig = Rig()
where = {"Bucket": rig.bucket("reels"), "Key": "master.mov"}
rig.run("retention", "--grace", "15s").returncode == 0 or give_up("the grace can't be set")
job = rig.user("job")
rig.admin.put_object(**where, Body=b"the master")
saved = time.time()
time.sleep(4)
job.put_object(**where, Body=b"rubbish")
time.sleep(27)
rig.admin.put_object(**where, Body=b"the new cut")
for command in [("local", "down"), ("local", "up", "--detach")] if CONTROL else [("ledger", "rebuild")]:
    if (done := rig.run(*command, "--dir", rig.dir)).returncode:
        give_up(done.stderr)

done = rig.undelete("s3://reels", "--since", f"{time.time() - saved - 1:.0f}s")
now = rig.read("reels", "master.mov")
verdict([f"it exits with {done.returncode}, and the key has {now}"] * (now != (b"the new cut" if done.returncode else b"the master")))
