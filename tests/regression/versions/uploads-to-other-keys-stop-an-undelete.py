#!/usr/bin/env python3
"""rclone sends CreateBucket before it uploads, just in case, and goes on if the bucket exists.

While an `add` token does that, `undelete` leaves deleted files that nobody has touched, and says of each that it has
just been changed. CONTROL=1 sends HeadBucket instead.
"""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, stop, wrong = Rig(), threading.Event(), []
s3, keys = rig.admin, [f"day-12/{it:02}.mov" for it in range(20)]
rig.bucket("reels", versioning=False)
s3.put_object(Bucket="reels", Key="source", Body=b"a take")
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda key: s3.copy_object(Bucket="reels", Key=key, CopySource="reels/source"), keys))
ingest = rig.client(key=rig.key_of(rig.run("token", "create", "ingest", "--role", "add").stdout.split()[0]))


def make_sure_of_the_bucket():
    while not stop.is_set():
        ingest("HEAD" if CONTROL else "PUT", "/reels")


with ThreadPoolExecutor(2) as pool:
    try:
        for _ in range(2):
            pool.submit(make_sure_of_the_bucket)
        for _ in range(10):
            s3.delete_objects(Bucket="reels", Delete={"Objects": [{"Key": it} for it in keys]})
            done = rig.run("undelete", "s3://reels/day-12/", "--yes")
            say("undelete exits with", done.returncode, done.stdout.splitlines()[-1:])
            if count := done.stderr.count("has just been changed"):
                wrong.append(f"{count} keys that nobody has touched were left deleted: {done.stderr.splitlines()[-1]}")
                break
            if done.returncode:
                give_up(done.stderr)
    finally:
        stop.set()
verdict(wrong)
