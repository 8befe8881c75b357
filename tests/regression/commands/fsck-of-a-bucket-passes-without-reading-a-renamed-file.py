#!/usr/bin/env python3
"""While `fsck s3://reels` is at its first page, an editor moves a master from inbox/ to final/. The master is in the bucket all the
time, but the job never reads it, and exits with 0. A node is paused for a moment, only so that the first page takes that long.
CONTROL=1: nothing is moved."""

import json
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

cluster, s3 = site()
s3.put_object(Bucket="reels", Key="frames/first", Body=b"a frame")
list(ThreadPoolExecutor(8).map(lambda n: s3.copy_object(Bucket="reels", Key=f"frames/{n}", CopySource="reels/frames/first"), range(1100)))
master = b"THE MASTER'S OWN BYTES. " * 100_000
s3.put_object(Bucket="reels", Key="inbox/master.mov", Body=master)
blob = json.loads(cluster.run("ls", "s3://reels/inbox/", "--json").stdout)["id"]
checked = lambda: json.loads(cluster.run("stat", blob, "--json").stdout)["last_checked"]
checked() is None or give_up("the scrub has read it already")

cluster.signal("node-3", signal.SIGSTOP)
fsck = start(cluster, "fsck", "s3://reels")
time.sleep(0.5)
if not CONTROL:
    s3.copy_object(Bucket="reels", Key="final/master.mov", CopySource="reels/inbox/master.mov")
    s3.delete_object(Bucket="reels", Key="inbox/master.mov")
cluster.signal("node-3", signal.SIGCONT)
say("fsck exits with", fsck.wait(), "and the master was last checked:", checked())
verdict(["fsck has passed a bucket with a master that it never read"] * (fsck.wait() == 0 and checked() is None))
