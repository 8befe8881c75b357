#!/usr/bin/env python3
"""One client changes an object's Content-Type, by copying it onto itself, while another replaces its tags. Both get 200.
In either order the object would have the new tags, but it has the old. There is no fault.

CONTROL=1 sends the two requests one after the other, in either order.
"""

import base64
import hashlib
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, isolate, verdict
from clock_rig import Cluster, s3_clients

OBJECTS = 100
TAGS = b"<Tagging><TagSet><Tag><Key>state</Key><Value>keep</Value></Tag></TagSet></Tagging>"

isolate()
cluster = Cluster(flags=["--code", "grid"])
a, b = s3_clients(cluster)[0], s3_clients(cluster, cluster.token("other"))[1]
a.must("PUT", "/reels")
paths = [f"/reels/cut-{i}" for i in range(OBJECTS)]
for path in paths:
    a.must("PUT", path, path.encode(), headers={"x-amz-tagging": "state=scratch"})
time.sleep(3)


def change_metadata(path):
    return a("PUT", path, headers={"x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE", "content-type": "video/mp4"})


def change_tags(path):
    time.sleep(random.uniform(0, 0.002))
    return b("PUT", path, TAGS, {"tagging": ""}, {"content-md5": base64.b64encode(hashlib.md5(TAGS).digest()).decode()})


undone = []
with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
    for path in paths:
        calls = [pool.submit(call, path) for call in random.sample([change_metadata, change_tags], 2)]
        if [it.result().status for it in calls] == [200, 200] and b.must("GET", path, query={"tagging": ""}).tag("Value") != "keep":
            undone.append(path)
verdict([f"{len(undone)} of {OBJECTS} objects have their old tags, though both requests got 200, such as {undone[0]}"] if undone else [])
