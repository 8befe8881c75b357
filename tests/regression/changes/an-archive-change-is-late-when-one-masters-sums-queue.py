#!/usr/bin/env python3
"""Under the archive profile, rebuilding two nodes' slivers of one large master misses the bound.

Two of 40 nodes are dead, which is 50 of the 75 shards that may fail, and are replaced. There is one blob of 500 MB, and a low
repair rate stands for large disks. CONTROL=1 has the same bytes in 100 blobs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import *

isolate()
blobs = 100 if CONTROL else 1
archive_change("270KB", blobs, 500_000_000 // blobs, dead=[0, 13])
