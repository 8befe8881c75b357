#!/usr/bin/env python3
"""The ledger's machine is paused while uploads in parts are being completed, and their clients repeat that at the promoted standby. The machine
wakes. The cluster must go on with no operator. All times are the defaults. With CONTROL=1 those completions have ended before the pause."""

import os
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from fork_rig import Missed, Paused, main
from rebuild_rig import until


def begin_in_parts(fleet, key, data, gateway=1):
    """Uploads the only part. Gives the upload's ID, and a function that completes it and says whether that has succeeded."""
    upload = re.search(rb"<UploadId>(.*?)<", fleet.s3("POST", key, query={"uploads": ""}, gateway=gateway)[1])[1].decode()
    headers = fleet.s3("PUT", key, data, {"uploadId": upload, "partNumber": 1}, gateway=gateway)[2]
    etag = {name.lower(): value for name, value in headers.items()}["etag"]
    parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode()

    def complete(gateway=0):
        status, body, _ = fleet.s3("POST", key, parts, {"uploadId": upload}, gateway=gateway)
        return status == 200 and b"<Error>" not in body

    return upload, complete


def case(folder):
    fleet, files = Paused(folder), {f"/reels/master-{n}": os.urandom(300_000) for n in range(3)}
    fleet.s3("PUT", "/reels")
    completions = [begin_in_parts(fleet, *it)[1] for it in files.items()]
    time.sleep(1)
    CONTROL and [it(gateway=1) for it in completions]
    calls = fleet.pause_during([] if CONTROL else [lambda it=it: it(gateway=1) for it in completions], answers=[4, 5, 4, 3])
    fleet.promote()
    waiting = [it for it, call in zip(completions, calls) if not call.done()]
    [until("a completion", it) for it in waiting]
    say(len(waiting), "completions had no answer. Each has been repeated, and got 200")
    time.sleep(5)
    fleet.wake()
    has_caught_up = fleet.catches_up()
    try:
        fleet.serves(45)
    except SetUp:
        say("WRONG: a minute later a read gets", fleet.s3("GET", "/reels/master-0")[:2])
        return True
    if wrong := [key for key, data in files.items() if fleet.s3("GET", key)[:2] != (200, data)]:
        say("WRONG: these can't be read:", wrong)
        return True
    raise Missed(f"the cluster serves. The ledger has caught up: {has_caught_up}")


main(case, tries=5)
