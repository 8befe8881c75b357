#!/usr/bin/env python3
"""Editors keep saving their projects in a bucket whose versioning is suspended. Nobody deletes anything.

`mirror --delete` deletes such a key at the copy, or puts an old draft over it, and exits with 0.
With CONTROL=1 they save only between its runs.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, mirror_to, must, say, site, value, verdict

(first, s3), (second, _) = site(versioning=True), site()
keys, client, stop = [f"edit-{it}.prproj" for it in range(6)], first.client(), threading.Event()
for key in keys[::2]:
    s3.put_object(Bucket="reels", Key=key, Body=b"an old draft")
s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Suspended"})
saves = {"save-1": b"one save", "save-2": b"another save"}
for key, body in [*saves.items(), *((it, b"one save") for it in keys)]:
    s3.put_object(Bucket="reels", Key=key, Body=body)
must(first, *mirror_to(second, "--delete"))


def keep_saving(key, source):
    while True:
        client("PUT", "/reels/" + key, headers={"x-amz-copy-source": "/reels/" + source})
        if CONTROL or stop.is_set():
            return


wrong, passed, end = [], 0, time.time() + 45
while not wrong and time.time() < end:
    stop.clear()
    with ThreadPoolExecutor(12) as pool:
        for key, source in itertools.product(keys, saves):
            pool.submit(keep_saving, key, source)
        if CONTROL:
            pool.shutdown()
        done = first.run(*mirror_to(second, "--delete"))
        stop.set()
    if done.returncode == 0:
        passed += 1
        wrong = [f"mirror exits with 0, and the copy's {key} gives {got}" for key in keys if (got := value(second, key)) not in saves.values()]
say(passed, "runs, and the last said:", done.stdout + done.stderr)
if not passed:
    give_up("no run succeeded")
verdict(wrong)
