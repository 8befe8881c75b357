#!/usr/bin/env python3
"""boto3 deletes 150 keys, from a list that has one of them twice. The answer is lost, a master is put to another of those
keys, and the upgrade is finished. boto3's retry must leave the master.

$OLD_SHARDTIDE is a807bacb. CONTROL=1 finishes the upgrade before the call.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import boto3
from base import CONTROL, OLD, PROGRAM, give_up, say, verdict
from by_hand import Fleet, until
from relay import Relay
from s3_rig import isolate

isolate()
fleet = Fleet(flags=["--code", "grid"], program=OLD or give_up("set OLD_SHARDTIDE"), own_secrets=False)
fleet.gateways["g0"] = "127.0.0.1:7400"
fleet.found()
fleet.program = PROGRAM
for name in list(fleet.running):
    fleet.stop(name)
    fleet.start(name)
    time.sleep(5 if name in fleet.coordinators else 0.3)
until("the gateway", lambda: fleet.is_ready("g0"))
s3, masters = fleet.s3_client(), []
until("a bucket", lambda: s3("PUT", "/reels").status == 200)
until("a draft", lambda: s3("PUT", "/reels/cut-120", b"draft").status == 200)


def finish():
    until("the finish", lambda: fleet.cli("upgrade", "--finish", check=False).returncode == 0, 20)
    time.sleep(3)


def meanwhile():
    master = s3.must("PUT", "/reels/cut-120", b"master")
    if not CONTROL:
        finish()
    masters.append(master)


if CONTROL:
    finish()
Relay(9101, 7401, lose=lambda data: data.startswith(b"POST "), meanwhile=meanwhile)
boto = boto3.client("s3", endpoint_url="http://127.0.0.1:9101", region_name="us-east-1", aws_access_key_id=s3.key[0], aws_secret_access_key=s3.key[1])
boto.delete_objects(Bucket="reels", Delete={"Objects": [{"Key": f"cut-{it}"} for it in [*range(150), 0]]})
left = s3("GET", "/reels/cut-120")
if not masters or left.status not in (200, 404):
    give_up(f"the master's put got {masters}, and a read {left}")
say("a read of the master gets", left)
verdict([] if left.body == b"master" else ["one call has deleted twice, the second time a later master"])
