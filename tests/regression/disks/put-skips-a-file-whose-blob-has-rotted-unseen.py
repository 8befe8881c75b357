#!/usr/bin/env python3
"""A blob's slivers rot on over 2f shards, and nobody reads it. An editor then runs `put` on the same file.

If that exits with 0 the blob must be readable. With CONTROL=1 a read meets the rot first, and the same command restores the blob.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from disk_rig import Cluster, rot_everywhere, wait

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10", "--code", "grid", "--disk-kind", "flash")
master, file = os.urandom(300_000), Path(cluster.work, "master.mov")
file.write_bytes(master)
blob = cluster.put(master) or give_up(f"the upload failed: {cluster.last}")
time.sleep(3)
say(rot_everywhere(cluster), "bits are flipped")
if CONTROL:
    say("a read gets", cluster.get(blob)[0])
    time.sleep(3)

done = cluster.run("put", file)
say(f"put exits with {done.returncode}:", done.stdout, done.stderr)
is_readable = wait(lambda: cluster.get(blob) == (200, master), 15, 1)
verdict(["`put` exits with 0, and its blob can't be read"] * (done.returncode == 0 and not is_readable))
