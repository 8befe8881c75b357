#!/usr/bin/env python3
"""A version is saved while two nodes of ten are down, and a delete marker covers it. Four others then go down for a while. Meanwhile
an ordinary listing of versions gets 200, and shows it a byte too long, as GLACIER, and with no ETag. It is not lost.

CONTROL=1: it stays current, and the listing gets 503.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig("--shards", "100", "--tolerate", "20", "--dead-after", "3s")
bucket, master, nodes = rig.bucket("reels"), os.urandom(500_000), [f"node-{n}" for n in range(6)]
s3 = rig.boto(retries={"total_max_attempts": 1})
for name in nodes[:2]:
    rig.signal(name, signal.SIGKILL)
etag = rig.admin.put_object(Bucket=bucket, Key="master", Body=master)["ETag"]
if not CONTROL:
    rig.admin.delete_object(Bucket=bucket, Key="master")
for name in nodes[2:]:
    rig.signal(name, signal.SIGKILL)
rig.start(*nodes[:2])
shown = set()
for _ in range(12):
    try:
        shown |= {(it["Size"], it.get("ETag"), it["StorageClass"]) for it in s3.list_object_versions(Bucket=bucket)["Versions"]}
    except s3.exceptions.ClientError as refusal:
        say(refusal.response["Error"]["Code"])
    time.sleep(0.5)
rig.start(*nodes[2:])
if rig.boto(retries={"max_attempts": 8}).get_object(Bucket=bucket, Key="master", VersionId=rig.versions(bucket)[0][0])["Body"].read() != master:
    give_up("it didn't come back")
verdict([f"{len(master)} bytes were listed as {it}" for it in shown - {(len(master), etag, "STANDARD")}])
