#!/usr/bin/env python3
"""One token downloads a folder as a ZIP 32 times, at 1 MB/s each. Another token's ZIP then gets 503 for as long as they last.
CONTROL=1 has the first token make 8."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from crowd_rig import Download, copies, token
from overload_rig import fleet, s3_for

isolate()
F = fleet(nodes=10, shards=20, tolerate=2, memory="2GB")
s3 = s3_for(F)
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/first", os.urandom(2_000_000))
copies(s3, "/reels/first", 500, lambda n: f"/reels/show/{n:04}.mov")
s3.must("PUT", "/reels/notes/a.txt", b"a note")
vendor, editor = token(F, "vendor"), token(F, "editor")

theirs = [Download(7400, vendor, "/v1/buckets/reels/zip?prefix=show/", 1_000_000) for _ in range(8 if CONTROL else 32)]
say("the vendor's ZIPs got", [it.status for it in theirs])
if theirs[0].status != 200:
    give_up(theirs[0].why)
answers, end = [], time.time() + 45
while time.time() < end and 200 not in answers:
    mine = Download(7400, editor, "/v1/buckets/reels/zip?prefix=notes/", 1_000_000)
    answers.append(mine.status)
    time.sleep(2)
say("the editor's ZIP of one small file got", answers, mine.why)
say(sum(not it.ended for it in theirs), "of the vendor's are still running, with", min(it.got for it in theirs) // 10**6, "MB or more of 1,000 each")
verdict([] if 200 in answers else [f"another token's ZIP was refused {len(answers)} times in 45 s"])
