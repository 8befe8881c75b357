#!/usr/bin/env python3
"""600 objects are deleted by mistake, and one more is overwritten. An `add` token keeps trying to put that one key, and gets 403 each time, so no
key changes. An admin's `undelete` must bring all 600 back. It is a race, so there are five rounds. With WRITER=1 it is a `write` token, whose puts
succeed. CONTROL=1 has the token put a key outside the prefix."""

import collections
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, say, verdict

cluster = Cluster()
admin, boto, wrong = cluster.client(), cluster.boto(), []
admin.must("PUT", "/reels")
admin.must("PUT", "/reels/other", b"good")
key = cluster.key_of(cluster.grant("ingest", "--role", "write" if os.environ.get("WRITER") else "add"))


def keep_putting():
    while not stop.is_set():
        statuses[cluster.client(key=key)("PUT", "/reels/" + ("other" if CONTROL else busy), os.urandom(4)).status] += 1


for day in range(5):
    busy, *keys = (f"day-{day}/{nth:04}" for nth in range(601))
    list(ThreadPoolExecutor(8).map(lambda it: admin.must("PUT", "/reels/" + it, headers={"x-amz-copy-source": "reels/other"}), [busy, *keys]))
    boto.delete_objects(Bucket="reels", Delete={"Objects": [{"Key": it} for it in keys]})
    admin.must("PUT", "/reels/" + busy, b"oops")
    statuses, stop = collections.Counter(), threading.Event()
    threads = [threading.Thread(target=keep_putting) for _ in range(int(os.environ.get("CLIENTS", "8")))]
    [it.start() for it in threads]
    time.sleep(1.5)
    done = cluster.run("undelete", f"s3://reels/day-{day}/", "--yes")
    stop.set()
    [it.join() for it in threads]
    back = boto.list_objects_v2(Bucket="reels", Prefix=f"day-{day}/")["KeyCount"] - 1
    say(f"the puts got {dict(statuses)}; undelete exits with {done.returncode}, and {back} of 600 are back")
    if back < 600:
        wrong.append(f"only {back} of 600 came back: {done.stderr.strip().splitlines()[-1]}")
verdict(wrong)
