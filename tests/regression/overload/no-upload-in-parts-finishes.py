#!/usr/bin/env python3
"""Twenty-four editors have each begun a master with boto3, which sends ten parts at a time, and gives up on the master once a part has
failed five times. Then the gateway's link to the nodes slows to 200 Mbit/s. Some masters must still be saved.

Their timeout is 15 s, to keep the run short: TIMEOUT=60 is boto3's own. EDITORS, TOKENS and MEMORY can be set too. CONTROL=1 has two editors.
"""

import os
import sys
import time
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, background, fleet, in_memory, isolate, narrow_link, s3_for, say, verdict

EDITORS = 2 if CONTROL else int(os.environ.get("EDITORS", "24"))
PARTS = 14

isolate()
in_memory()
F = fleet(memory=os.environ.get("MEMORY", "4GB"))
s3_for(F).must("PUT", "/reels")
keys = [s3_for(F, f"editor{i}").key for i in range(int(os.environ.get("TOKENS", str(EDITORS))))]
body, saved, finished = os.urandom(8 << 20), [], []


class Master:
    def __init__(self, nth):
        key, secret = keys[nth % len(keys)]
        config = Config(read_timeout=int(os.environ.get("TIMEOUT", "15")))
        self.s3 = boto3.client("s3", "us-east-1", endpoint_url="http://127.0.0.1:7401", aws_access_key_id=key, aws_secret_access_key=secret, config=config)
        self.upload = {"Bucket": "reels", "Key": str(nth)}
        self.upload["UploadId"] = self.s3.create_multipart_upload(**self.upload)["UploadId"]
        self.numbers, self.parts, self.has_failed = iter(range(2, PARTS + 1)), {}, False
        self.send(1)

    def send(self, number):
        self.parts[number] = self.s3.upload_part(**self.upload, PartNumber=number, Body=body)["ETag"]

    def keep_sending(self):
        try:
            for number in self.numbers:
                if not self.has_failed:
                    self.send(number)
                    saved.append(time.time() - began)
        except (BotoCoreError, ClientError):
            self.has_failed = True

    def finish(self):
        [it.join() for it in [background(self.keep_sending) for _ in range(10)]]
        if not self.has_failed:
            parts = [{"PartNumber": number, "ETag": etag} for number, etag in sorted(self.parts.items())]
            self.s3.complete_multipart_upload(**self.upload, MultipartUpload={"Parts": parts})
            finished.append(round(time.time() - began))


masters = [Master(nth) for nth in range(EDITORS)]
narrow_link("200mbit")
began = time.time()
[it.join() for it in [background(master.finish) for master in masters]]
say("parts saved in each 20 s:", [sum(start <= it < start + 20 for it in saved) for start in range(0, int(time.time() - began), 20)])
say(f"{len(finished)} of {EDITORS} masters were saved, after {finished} s")
verdict([] if finished else ["no upload finished"])
