#!/usr/bin/env python3
"""A proxy sends one try of a boto3 call twice. The client is told of the first copy's refusal. The second acts on what another editor has saved since.

CONTROL=1 sends the second copy before that editor's put.
"""

import datetime
import hashlib
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from relay import Relay
from replay_rig import CONTROL, boto, deliver, give_up, say, start, verdict

cluster = start()
relay = Relay(9100, urlsplit(cluster.s3[0]).port)
admin = boto(cluster)
bob = boto(cluster, key=cluster.key_of(cluster.run("token", "create", "bob").stdout.split()[0]))
admin.create_bucket(Bucket="reels")
admin.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
MASTER = b"the master"


def twice(call, meanwhile, seconds=0):
    relay.log.clear()
    try:
        call(boto(cluster, "http://127.0.0.1:9100"))
        give_up("the call was not refused")
    except bob.exceptions.ClientError as error:
        told = error.response["Error"]["Code"]
    request = b"".join(relay.log)
    if b"100-continue" in request.lower() and request.endswith(b"\r\n\r\n"):  # A proxy that buffers has the body too.
        request += b"a draft"
    status = deliver(cluster, request) if CONTROL else None
    meanwhile()
    time.sleep(seconds)
    say(f"the client got {told}, and the second copy {status or deliver(cluster, request)}")


def copy(key):
    name = {"Bucket": "reels", "Key": key}
    twice(lambda ada: ada.copy_object(**name, CopySource=f"reels/{key}.draft"),
          lambda: (bob.put_object(Bucket="reels", Key=f"{key}.draft", Body=b"a draft"), bob.put_object(**name, Body=MASTER)))
    return bob.get_object(**name)["Body"].read() != MASTER and "a copy that got 404 replaced a later master"


def lock(key):
    name, until = {"Bucket": "vault", "Key": key}, datetime.datetime.now(datetime.UTC) + datetime.timedelta(3650)
    twice(lambda ada: ada.put_object_retention(**name, Retention={"Mode": "COMPLIANCE", "RetainUntilDate": until}),
          lambda: bob.put_object(**name, Body=MASTER))
    return "ObjectLockMode" in bob.head_object(**name) and "a retention that got 404 locked a later object for ten years"


def conditional(key):
    name = {"Bucket": "reels", "Key": key}
    bob.put_object(**name, Body=b"a mistake")
    twice(lambda ada: ada.put_object(**name, Body=b"a draft", IfMatch=f'"{hashlib.md5(MASTER).hexdigest()}"'),
          lambda: bob.put_object(**name, Body=MASTER), seconds=10)
    return bob.get_object(**name)["Body"].read() != MASTER and "a put that got 412 replaced the master that was put back, 10 s later"


# The first two have a window of 2 s, which a busy machine may miss.
verdict([wrong for case in (copy, lock, conditional) if (wrong := case(f"{case.__name__}-1") or case(f"{case.__name__}-2"))])
