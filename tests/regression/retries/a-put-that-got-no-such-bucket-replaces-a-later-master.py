#!/usr/bin/env python3
"""boto3's first try of a put is held up, and its retry gets NoSuchBucket. The bucket is made and a master saved. The first try then replaces it.

CONTROL=1 lets the first try through at once.
"""

import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from relay import Relay
from replay_rig import CONTROL, boto, deliver, give_up, say, start, verdict

cluster = start()
relay = Relay(9100, urlsplit(cluster.s3[0]).port, hold=None if CONTROL else lambda data: data.startswith(b"PUT "))
s3, cut = boto(cluster), {"Bucket": "reels", "Key": "cut.mov"}
try:
    boto(cluster, "http://127.0.0.1:9100", read_timeout=3).put_object(**cut, Body=b"a draft")
    give_up("the put succeeded with no bucket")
except s3.exceptions.ClientError as error:
    say("the call ends with", error.response["Error"]["Code"], "after", error.response["ResponseMetadata"]["RetryAttempts"], "retries")
s3.create_bucket(Bucket="reels")
s3.put_object(**cut, Body=b"the finished master")
say("the bucket is made, and the master is saved")
time.sleep(12)
if relay.held:
    say("the first try arrives, and gets", deliver(cluster, relay.held))
found = s3.get_object(**cut)["Body"].read()
verdict([] if found == b"the finished master" else [f"the confirmed master is now {found}"])
