#!/usr/bin/env python3
"""A ZIP has UTC where the format has local time, and no other date. Unpacked eight hours west of Greenwich, a new file is eight hours in the future.
CONTROL=1 unpacks it in UTC."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import unpack
from token_rig import CONTROL, Cluster, give_up, verdict

cluster = Cluster()
s3 = cluster.boto()
s3.create_bucket(Bucket="reels")
s3.put_object(Bucket="reels", Key="shoot/take.mov", Body=b"a take")
listed = s3.head_object(Bucket="reels", Key="shoot/take.mov")["LastModified"].timestamp()

os.environ["TZ"] = "UTC0" if CONTROL else "PST8"
unpack(cluster, "shoot/")
file = next(Path(cluster.work).glob("tmp*/take.mov"), None) or give_up("nothing was unpacked")
ahead = file.stat().st_mtime - listed
verdict([f"the file is dated {ahead / 3600:.1f} hours after its object"] * (abs(ahead) > 60))
