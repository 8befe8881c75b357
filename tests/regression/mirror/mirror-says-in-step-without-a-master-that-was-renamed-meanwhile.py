#!/usr/bin/env python3
"""While `mirror` copies a bucket's first keys, an editor moves a master from inbox/ to final/. The run says that the copy is in
step, and the copy has the master under neither name. The link holds still during the move, only so that the run lasts that long.
CONTROL=1: nothing is moved."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from link import Link
from sites_rig import *

(first, s3), (second, _) = site(), site()
for n in range(70):
    s3.put_object(Bucket="reels", Key=f"frames/{n}", Body=os.urandom(50_000))
s3.put_object(Bucket="reels", Key="inbox/master.mov", Body=b"master")
line = Link(9100, int(first.gateways[0].rsplit(":", 1)[1]), 30_000)
once = start(first, *mirror_to(second), endpoint="http://127.0.0.1:9100")
soon(lambda: not line.open.is_set()) or give_up("the mirror doesn't begin")
if not CONTROL:
    s3.copy_object(Bucket="reels", Key="final/master.mov", CopySource="reels/inbox/master.mov")
    s3.delete_object(Bucket="reels", Key="inbox/master.mov")
line.open.set()
say("the run exits with", once.wait())
has_it = b"master" in (value(second, "inbox/master.mov"), value(second, "final/master.mov"))
verdict(["the copy is said to be in step, and lacks a master that the original had all the time"] * (once.wait() == 0 and not has_it))
