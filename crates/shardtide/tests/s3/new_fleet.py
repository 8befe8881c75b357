"""Every node is replaced, while the gateways are idle. Then each has to take two writes of one key.

A gateway that has only new nodes to ask can't tell that it was not paused, and refuses the second.
"""

import os
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from every_pair import make_bucket
from rig import S3, client, shardtide

bucket, gateways = make_bucket(), [client(it) for it in S3["endpoints"]]


def write_twice(gateway):
    key = uuid.uuid4().hex
    for body in b"a draft", b"the master":
        gateway.put_object(Bucket=bucket, Key=key, Body=body)


for first in 0, 10, 20:
    subprocess.check_call(["shardtide", "local", "add", "10", "--dir", os.environ["CLUSTER"]])
    shardtide("retire", *(f"node-{it}" for it in range(first, first + 10)))
    shardtide("epoch", "advance")
    # By now each has asked the nodes once.
    time.sleep(1.5)
    with ThreadPoolExecutor(len(gateways)) as pool:
        list(pool.map(write_twice, gateways))
    give_up = time.monotonic() + 300
    while shardtide("status")["changing"]:
        assert time.monotonic() < give_up, "the change never finished"
        time.sleep(0.5)
