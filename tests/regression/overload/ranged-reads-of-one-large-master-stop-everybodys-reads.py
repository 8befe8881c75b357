#!/usr/bin/env python3
"""600 clients on two gateways read small ranges of one master of 42,000 stripes, as 1 TB has. Another token on a third gateway then
waits seconds for a tiny file, or gets 503. CONTROL=1 gives the master 100 stripes."""

import collections
import os
import random
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from overload_rig import background, fleet, flood, in_memory, s3_for
from s3_client import S3

STRIPES = 100 if CONTROL else int(os.environ.get("STRIPES", "42000"))
STRIPE, CLIENTS, SECONDS = 4000, int(os.environ.get("CLIENTS", "300")), 40
isolate()
in_memory()
F = fleet("--stripe-size", STRIPE, nodes=5, shards=10, tolerate=2, gateways=3)
farm, editor = s3_for(F, "farm"), S3("http://127.0.0.1:7405", s3_for(F, "editor").key)
farm.must("PUT", "/reels")
farm.must("PUT", "/reels/master.mxf", os.urandom(STRIPE * STRIPES), timeout=200)
for n in range(100):
    editor.must("PUT", f"/reels/note-{n}", b"note %d" % n)
say("the master is saved")


def a_range(_):
    at = random.randrange(STRIPE * STRIPES - 1000)
    return farm.message("GET", "/reels/master.mxf", b"", headers={"range": f"bytes={at}-{at + 999}"})


def read(first):
    for n in range(first, 100_000, 8):
        began = time.time()
        if began > end - 5:
            return
        answers[repr(editor("GET", f"/reels/note-{n % 100}"))] += 1
        times.append(time.time() - began)
        time.sleep(0.5)


results, end = [flood(port, CLIENTS, SECONDS, a_range) for port in (7401, 7403)], time.time() + SECONDS
time.sleep(5)
times, answers = [], collections.Counter()
for thread in [background(read, n) for n in range(8)]:
    thread.join()
tallies, median = [it() for it in results], statistics.median(times)
say(f"the farm got {tallies} in {SECONDS} s")
say(f"the editor's reads took {median:.3f} s as a rule and up to {max(times):.1f} s: {dict(answers)}")
if not all(tallies):
    give_up("the farm got no answer")
refused = len(times) - answers["200"]
verdict([f"{refused} of the editor's {len(times)} reads were refused, and half took over {median:.1f} s"] if refused or median > 2 else [])
