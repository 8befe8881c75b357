#!/usr/bin/env python3
"""A client sends `amz-sdk-invocation-id` with no `amz-sdk-request`, as AWS's SDK for Ruby does in its default retry mode. The answer to its delete is
lost, another editor saves a master, and the retry deletes that. Likewise a put.
CONTROL=1 numbers the tries."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, wrong = cluster.client(), []
def attempt(n, method, path, body=None):
    answer = s3(method, path, body, headers={"amz-sdk-invocation-id": "call" + method, **({"amz-sdk-request": f"attempt={n}"} if CONTROL else {})})
    answer.status < 300 or (n, answer.status) == (2, 503) or give_up(answer)
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/DELETE", b"draft")
for method, body in ("DELETE", None), ("PUT", b"draft"):
    attempt(1, method, "/reels/" + method, body)  # Its answer is lost.
    s3.must("PUT", "/reels/" + method, b"MASTER")
    time.sleep(1.2)
    attempt(2, method, "/reels/" + method, body)
    if (now := value(s3, "/reels/" + method)) != b"MASTER":
        wrong.append(f"the retry of a {method} has taken effect again: {now}")
verdict(wrong)
