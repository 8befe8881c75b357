#!/usr/bin/env python3
"""The coordinator's clock is two hours fast, and outvoted. A job overwrites a master, and again after the grace period, which is 10 s here.

`undelete --since` a date before both must refuse, or bring back the master. CONTROL=1 restarts the coordinator with the right time.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from s3_rig import restart_at
from undo_rig import CONTROL, Rig, give_up, verdict

rig = Rig()
where = {"Bucket": rig.bucket("reels"), "Key": "master.mov"}
if rig.run("retention", "--grace", "10s").returncode:
    give_up("the grace can't be set")
restart_at(rig, ["coordinator-0"], "+0" if CONTROL else "+2h")
rig.admin.put_object(**where, Body=b"the master")
saved = time.time()
time.sleep(4)
rig.admin.put_object(**where, Body=b"rubbish")
time.sleep(14)
rig.admin.put_object(**where, Body=b"more rubbish")

done = rig.undelete("s3://reels", "--since", f"{time.time() - saved - 1:.0f}s")
now = rig.read("reels", "master.mov")
verdict([f"it exits with 0, and the key has {now}"] * (done.returncode == 0 and now != b"the master"))
