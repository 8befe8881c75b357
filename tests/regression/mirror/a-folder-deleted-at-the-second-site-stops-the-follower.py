#!/usr/bin/env python3
"""An editor deletes a sequence of 10,000 frames at the second site. `mirror --follow` then copies nothing more, for good.
CONTROL=1 deletes 5,000 of them."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))


os.environ.setdefault("RIG_LIMIT", "350")
from sites_rig import CONTROL, give_up, meter, mirror_to, say, site, soon, start, token, value, verdict

FRAMES = 10_000
first, a = site("--shards", "20", "--tolerate", "2")
second, b = site("--shards", "20", "--tolerate", "2")
forth = token(second, "mirror", "--role", "write")
s3 = first.client()
with ThreadPoolExecutor(24) as pool:
    list(pool.map(lambda nth: s3.must("PUT", f"/reels/frames/{nth:05}.dpx", b"frame %d" % nth), range(FRAMES)))
say("the frames are saved")


def reading(name):
    try:
        return meter(name)
    except OSError:
        return float("inf")


start(first, *mirror_to(second, "--follow", "--metrics", "127.0.0.1:9300", token=forth), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
soon(lambda: reading("lag_seconds") < 10, 170) or give_up("the frames were not copied in time")
say("the copy is in step")

count = FRAMES // 2 if CONTROL else FRAMES
for at in range(0, count, 1000):
    b.delete_objects(Bucket="reels", Delete={"Objects": [{"Key": f"frames/{nth:05}.dpx"} for nth in range(at, at + 1000)], "Quiet": True})
soon(lambda: reading("failed_keys") >= count, 60)
say(reading("failed_keys"), "keys are reported")

began = time.time()
a.put_object(Bucket="reels", Key="master.mov", Body=b"a new master")
is_copied = soon(lambda: value(second, "master.mov") == b"a new master", 75)
say("the new master is", "copied" if is_copied else "not copied", f"after {time.time() - began:.0f} s")
verdict(["the follower no longer copies new keys"] * (not is_copied))
