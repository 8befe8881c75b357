#!/usr/bin/env python3
"""Twenty-four editors have each begun a master with boto3, on its defaults: parts of 8 MiB, ten at a time, a timeout of 60 s.
Then the gateway's link to the nodes slows to 200 Mbit/s, which saves about 100 parts a minute. Once parts wait for a minute, each
gets its turn just as its client gives up. The link stays full, and nothing is saved. Nobody gets 503.

CONTROL=1 has them send three parts at a time, which fills the link too. With MEMORY=512MB the parts don't fit in the gateway.
"""

import itertools
import os
import sys
import time
from pathlib import Path

import boto3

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
F = fleet(memory=os.environ.get("MEMORY", "4GB"))
s3_for(F).must("PUT", "/reels")
part, saved, uploads = os.urandom(8 << 20), [], []
for i in range(24):
    key, secret = s3_for(F, f"editor{i}").key
    s3 = boto3.client("s3", endpoint_url="http://127.0.0.1:7401", region_name="us-east-1", aws_access_key_id=key, aws_secret_access_key=secret)
    upload = {"Bucket": "reels", "Key": str(i)}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    s3.upload_part(**upload, PartNumber=1, Body=part)
    uploads.append((s3, upload, itertools.count(2)))


def send(s3, upload, numbers):
    try:
        for number in numbers:
            s3.upload_part(**upload, PartNumber=number, Body=part)
            saved.append(time.time() - began)
    except Exception:  # noqa: BLE001, S110  The script has ended.
        pass


narrow_link("200mbit")
began, senders = time.time(), uploads * (3 if CONTROL else 10)
for sender in senders:
    background(send, *sender)
    time.sleep(0.25)
time.sleep(began + 145 - time.time())
count = lambda start, end: sum(start <= it < end for it in saved)
say("parts saved in each 20 s:", [count(it, it + 20) for it in range(5, 145, 20)])
say("the gateway says that it is shedding:", any(gauges(F, "shardtide_shedding").values()))
early, late = count(25, 65), min(count(it, it + 40) for it in range(65, 106, 5))
if early < 40:
    give_up("the link was not the bottleneck")
verdict([] if late >= early / 2 else [f"{late} parts were saved in the worst 40 s, of a capacity of {early}"])
