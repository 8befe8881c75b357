#!/usr/bin/env python3
"""A job overwrites a master twice, and then the cluster is down, so the grace period stands still. `undelete --since`
says that the grace is over, though the master is still kept. CONTROL=1: the cluster starts again at once."""

import sys
import time
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import *

GRACE = 40
rig = Rig()
rig.run("retention", "--grace", f"{GRACE}s").returncode == 0 or give_up("the grace can't be set")
bucket = rig.bucket("reels", versioning=False)
rig.admin.put_object(Bucket=bucket, Key="cut.mov", Body=b"master")
time.sleep(1)
before = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
time.sleep(1)
for body in (b"bad", b"worse"):
    rig.admin.put_object(Bucket=bucket, Key="cut.mov", Body=body)
rig.run("local", "down", "--dir", rig.dir)
time.sleep(0 if CONTROL else GRACE + 5)
rig.run("local", "up", "--dir", rig.dir, "--detach").returncode == 0 or give_up("it doesn't start again")
done = rig.undelete("s3://reels", "--since", before)
is_back = rig.read(bucket, "cut.mov") == b"master"
is_back or "replace cut.mov" in rig.run("undelete", "s3://reels", "--dry-run").stdout or give_up("the grace is really over")
verdict([f"within the grace period, undelete exits with {done.returncode} and leaves the master hidden"] * (not is_back))
