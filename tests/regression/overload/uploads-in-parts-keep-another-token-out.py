#!/usr/bin/env python3
"""Twenty-eight editors, each with a token, send a master in parts, one at a time, and fill the gateway's link to the nodes.
Another token then puts 1 KB. With 29 clients it should be slowed, and get its share. It gets no answer for as long as the others go on.

CONTROL=1 sends the same 28 parts at a time with one token.
"""

import itertools
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import (
    CONTROL,
    background,
    fleet,
    gauges,
    give_up,
    in_memory,
    isolate,
    narrow_link,
    s3_for,
    say,
    verdict,
)

isolate()
in_memory()
F = fleet()
s3_for(F).must("PUT", "/reels")
editors, other = [s3_for(F, f"editor{i}") for i in range(28)], s3_for(F, "other")
part, saved = os.urandom(8 << 20), []


def send(s3, key, id, numbers):
    try:
        for number in numbers:
            saved.append(s3("PUT", key, part, {"uploadId": id, "partNumber": number}, timeout=150).status)
    except OSError:
        pass


uploads = []
for i, s3 in enumerate([editors[0]] * 28 if CONTROL else editors):
    id = s3.must("POST", f"/reels/{i}", query={"uploads": ""}).tag("UploadId")
    s3.must("PUT", f"/reels/{i}", part, {"uploadId": id, "partNumber": 1})
    uploads.append((s3, f"/reels/{i}", id, itertools.count(2)))
narrow_link("200mbit")
for upload in uploads:
    background(send, *upload)
# The gateway lowers its limit only once that has held something back, so at first there are more.
for s3, key, id, numbers in uploads:
    background(send, s3, key, id, [next(numbers)])
time.sleep(45)
say(gauges(F, "admission_limit"))

before, began = saved.count(200), time.time()
try:
    answer = other("PUT", "/reels/note", os.urandom(1000), timeout=60).status
except TimeoutError:
    answer = "no answer"
others = saved.count(200) - before
say(f"the other token's put: {answer} after {time.time() - began:.1f} s; meanwhile the others began and saved {others} parts of 8 MiB")
if answer != 200 and others < 28:
    give_up("the others were not served either")
verdict([] if answer == 200 else ["a token got no share of the capacity"])
