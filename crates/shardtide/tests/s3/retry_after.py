"""A command waits for as long as a gateway asks it to."""

import json
import time

from relay import relay
from rig import CLUSTER, shardtide

tries = []


def gate(method, _, __, forward):
    tries.extend([time.monotonic()] * (method == "PUT"))
    if method != "PUT" or len(tries) > 1:
        return forward()
    headers = [("content-type", "application/problem+json"), ("retry-after", "4")]
    return 503, headers, json.dumps({"detail": "busy", "request_id": "0"}).encode()


shardtide("put", __file__, "--endpoint", relay(CLUSTER, gate))
assert tries[1] - tries[0] >= 4
