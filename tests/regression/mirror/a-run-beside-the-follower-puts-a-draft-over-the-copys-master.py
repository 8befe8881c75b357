#!/usr/bin/env python3
"""A run without --follow, which moving.md calls for, overlaps with the follower. Both begin to copy a draft, and the run's
download is 6 s slower. The master is saved, and the follower copies it. The run then puts the draft over it, and says that the copy is in
step. The follower never looks again, and shows a lag of about a second. CONTROL=1: the download isn't slow."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from link import Link
from sites_rig import *

(first, s3), (second, _) = site(), site()
draft, master = os.urandom(5_000_000), os.urandom(5_000_000)
show = lambda site: {draft: "the draft", master: "the master"}.get(it := value(site, "cut.mov"), it)
port = int(first.gateways[0].rsplit(":", 1)[1])
its_line, others_line = Link(9100, port, 1_000_000), Link(9101, port, 1_000_000)

s3.put_object(Bucket="reels", Key="cut.mov", Body=draft)
start(first, *mirror_to(second, "--follow", "--metrics", "127.0.0.1:9300"), endpoint="http://127.0.0.1:9100")
once = start(first, *mirror_to(second), endpoint="http://127.0.0.1:9101")
soon(lambda: not its_line.open.is_set() and not others_line.open.is_set()) or give_up("they don't both fetch the draft")
its_line.open.set()
if CONTROL:
    others_line.open.set(), once.wait()
time.sleep(2)
s3.put_object(Bucket="reels", Key="cut.mov", Body=master)
soon(lambda: show(second) == "the master") or give_up("the mirror doesn't follow")
time.sleep(3)
others_line.open.set()
say("the run exits with", once.wait())
is_right = soon(lambda: show(second) == "the master", 25)
verdict([] if is_right else [f"the original has {show(first)}, and the copy {show(second)}; the lag is {meter('lag_seconds'):.1f} s"])
