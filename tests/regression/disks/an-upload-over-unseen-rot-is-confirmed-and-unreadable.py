#!/usr/bin/env python3
"""A blob's slivers rot on over 2f shards, and nobody reads it. An editor then uploads all its bytes again.

Promise 1: success means that the blob is saved. But the sound copy is dropped as a duplicate of the rotten one.
With CONTROL=1 a read meets the rot first, and the same upload restores the blob.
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
master = os.urandom(300_000)
blob = cluster.put(master) or give_up(f"the upload failed: {cluster.last}")
time.sleep(3)
say(rot_everywhere(cluster), "bits are flipped")
if CONTROL:
    say("a read gets", cluster.get(blob)[0])
    time.sleep(3)

is_confirmed = cluster.put(master) == blob
say("the second upload gets", cluster.last[0])
is_readable = wait(lambda: cluster.get(blob) == (200, master), 15, 1)
say("the blob can be read" if is_readable else f"a read gets {cluster.get(blob)}")
verdict(["an upload got a certificate, and its blob can't be read"] if is_confirmed and not is_readable else [])
