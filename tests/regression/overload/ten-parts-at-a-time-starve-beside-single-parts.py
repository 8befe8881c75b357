#!/usr/bin/env python3
"""A site has one token. Twenty editors send masters one part at a time, as s3cmd does, and fill the gateway's link to the nodes.
Another, whose upload has begun too, sends ten parts at a time, each with three tries of 60 s, as the AWS CLI does.
The link carries all thirty parts in about 35 s, so that upload should finish. It runs out of tries.

CONTROL=1 sends the same ten parts at once, each in an upload of its own.
"""

import itertools
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, background, fleet, give_up, in_memory, isolate, narrow_link, s3_for, say, verdict

isolate()
in_memory()
F = fleet()
s3 = s3_for(F)
s3.must("PUT", "/reels")
part, saved = os.urandom(8 << 20), []


def begin(key):
    id = s3.must("POST", key, query={"uploads": ""}).tag("UploadId")
    s3.must("PUT", key, part, {"uploadId": id, "partNumber": 1})
    return key, id


def send(key, id, numbers):
    try:
        for number in numbers:
            saved.append(s3("PUT", key, part, {"uploadId": id, "partNumber": number}, timeout=150).status)
    except OSError:
        pass


def try_thrice(upload, number):
    for _ in range(3):
        try:
            if s3("PUT", upload[0], part, {"uploadId": upload[1], "partNumber": number}, timeout=60).status == 200:
                return round(time.time() - began)
        except OSError:
            pass
    return None


others = [(*begin(f"/reels/{i}"), itertools.count(2)) for i in range(20)]
masters = [begin(f"/reels/master{i}") for i in range(10)] if CONTROL else [begin("/reels/master")] * 10
narrow_link("100mbit")
for upload in others:
    background(send, *upload)
# The gateway lowers its limit only once that has held something back, so at first there are more.
for key, id, numbers in others:
    background(send, key, id, [next(numbers)])
time.sleep(60)

before, began = saved.count(200), time.time()
seconds = list(ThreadPoolExecutor(10).map(try_thrice, masters, range(2, 12)))
served, took = saved.count(200) - before, time.time() - began
say(f"the ten parts were saved after {seconds} s; in those {took:.0f} s the others saved {served}")
if None in seconds and served / took * 60 < 30:
    give_up("the link didn't carry thirty parts within a client's timeout")
verdict(["an upload that had begun ran out of tries"] if None in seconds else [])
