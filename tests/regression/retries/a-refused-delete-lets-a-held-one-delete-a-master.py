#!/usr/bin/env python3
"""A delete with no SDK's ID is held up before a gateway, and its retry succeeds. A master is put. The same token then asks to delete the key if it is
still the draft (If-Match), and gets 412. The first try arrives. HOW=copy does the same with a copy, and one that is refused for
x-amz-copy-source-if-none-match. CONTROL=1 leaves the refused request out."""
import os, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import S3, value
from s3_rig import Cluster, isolate
from relay import Relay

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
other = cluster.client()
other.must("PUT", "/reels"), other.must("PUT", "/reels/source", b"draft")
etag = other.must("PUT", "/reels/ep1", b"draft").headers["etag"]
method, headers, condition = ("DELETE", {}, {"if-match": etag}) if os.environ.get("HOW") != "copy" else (
    "PUT", {"x-amz-copy-source": "reels/source"}, {"x-amz-copy-source-if-none-match": etag})
relay, s3 = Relay(9001, urlsplit(cluster.s3[0]).port, hold=lambda it: True), S3("http://127.0.0.1:9001", cluster.key)
try:
    give_up(f"the first try got {s3(method, '/reels/ep1', headers=headers, timeout=10)}")
except TimeoutError:
    s3.must(method, "/reels/ep1", headers=headers)
other.must("PUT", "/reels/ep1", b"the MASTER")
time.sleep(2)
if not CONTROL:
    (refused := s3(method, "/reels/ep1", headers=headers | condition)).status == 412 or give_up(refused)
value(other, "/reels/ep1") == b"the MASTER" or give_up("no master")
print("the first try gets", relay.release())
time.sleep(1)
verdict([] if (now := value(other, "/reels/ep1")) == b"the MASTER" else [f"a try whose retry had succeeded has undone the master: {now}"])
