#!/usr/bin/env python3
"""A job keeps writing the same bytes to one key of a versioned bucket. A run of `mirror` stalls on that key, and
copies none of its new versions. CONTROL=1: the job writes other bytes each time."""

import os
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import *

(first, s3), (second, copy) = site(versioning=True), site(versioning=True)
ended = threading.Event()


def beat():
    s3.put_object(Bucket="reels", Key="alive", Body=os.urandom(8) if CONTROL else b"ok")


def newest():
    return copy.head_object(Bucket="reels", Key="alive")["VersionId"]


def job():
    while not ended.is_set():
        beat()


for _ in range(100):
    beat()
must(first, *mirror_to(second))
threading.Thread(target=job, daemon=True).start()
time.sleep(1)
before = newest()
mirror = start(first, *mirror_to(second), stdout=subprocess.DEVNULL)
has_copied = soon(lambda: newest() != before, 25)
ended.set()
verdict([f"in 25 s the mirror has copied none of the new versions (exit {mirror.poll()})"] * (not has_copied))
