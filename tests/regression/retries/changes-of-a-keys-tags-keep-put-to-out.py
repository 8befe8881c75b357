#!/usr/bin/env python3
"""A job tags an object with its progress, ten times a second. `put --to` of a small file, from a site that is 150 ms away,
must be able to replace that object within 30 s.

CONTROL=1 has the job tag another object.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, say, verdict

rig, is_put = Rig(), threading.Event()
job, file = rig.user("transcoder"), Path(rig.work, "cut.mov")
tagged = {"Bucket": rig.bucket("reels", versioning=False), "Key": "other" if CONTROL else "cut"}
job.put_object(**tagged, Body=b"draft")
file.write_bytes(b"master")


def tag_until_put():
    """Whether the put has ended in time."""
    end = time.time() + 30
    while not is_put.wait(0.1) and (left := end - time.time()) > 0:
        job.put_object_tagging(**tagged, Tagging={"TagSet": [{"Key": "left", "Value": f"{left:.1f}"}]})
    return is_put.is_set()


_relay, url = rig.relay(urlsplit(rig.gateways[0]).port, hold=lambda _: time.sleep(0.15))
with ThreadPoolExecutor() as pool:
    was_in_time = pool.submit(tag_until_put)
    say("the put begins")
    done = rig.run("put", file, "--to", "s3://reels/cut", "--endpoint", url)
    is_put.set()
say(f"it exits with {done.returncode}", done.stderr)
verdict([] if was_in_time.result() and not done.returncode else ["the put was kept out for as long as the tags changed"])
