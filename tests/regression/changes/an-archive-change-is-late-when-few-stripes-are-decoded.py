#!/usr/bin/env python3
"""Under the archive profile, a change that decodes a few large stripes reads them all first and then delivers them, and is late.

Three of 40 nodes are dead, which is f shards, and are replaced. There are 24 blobs of 12 MB, and a low repair rate stands for
large disks. CONTROL=1 has the three leave alive.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import *

isolate()
gone = [0, 13, 27]
archive_change("160KB", 24, 12_000_000, dead=[] if CONTROL else gone, leaving=gone if CONTROL else [])
