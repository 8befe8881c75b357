#!/usr/bin/env python3
"""A file is deleted, and then half the nodes lose their disks. `undelete` says that it has brought the file back, and
exits with 0, though nobody can read it. CONTROL=1 loses nothing.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from loss_rig import lose_all
from sites_rig import CONTROL, run, site, value, verdict

(cluster, s3), master = site(), os.urandom(9 << 20)
for key in "master.mov", "witness.mov":
    s3.put_object(Bucket="reels", Key=key, Body=master)
s3.delete_object(Bucket="reels", Key="master.mov")
if not CONTROL:
    lose_all(cluster)
code = run(cluster, "undelete", "s3://reels", "--yes")
got = value(cluster, "master.mov")
verdict([f"undelete exits with 0, and a GET gives {got}"] * (code == 0 and got != master))
