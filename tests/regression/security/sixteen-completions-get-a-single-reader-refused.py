#!/usr/bin/env python3
"""Sixteen clients complete uploads whose parts have 10,000,000 bytes, on a network of 500 Mbit/s, while a seventeenth
reads a small object. With CONTROL=1 the sixteen download as many bytes instead."""
import collections, os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say, verdict
from by_hand import Fleet
from concurrent.futures import ThreadPoolExecutor

CLIENTS, PARTS = 16, 5
isolate()
fleet = Fleet(nodes=12, gateway_flags=["--memory", "256MB", "--threads", 4]).found()
s3 = fleet.s3_client()
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/small", os.urandom(100_000))


def send_parts(key):
    upload, listed = s3.must("POST", key, query={"uploads": ""}).tag("UploadId"), ""
    for number in range(1, PARTS + 1):
        etag = s3.must("PUT", key, os.urandom(10_000_000), query={"uploadId": upload, "partNumber": number}).headers["etag"]
        listed += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
    return lambda: s3("POST", key, f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>", query={"uploadId": upload}, timeout=120)


keys = [f"/reels/{it}" for it in range(CLIENTS)]
work = list(ThreadPoolExecutor(4).map(send_parts, keys))
if CONTROL:
    [it() for it in work]
    work = [lambda key=key: s3("GET", key, timeout=120) for key in keys]
if subprocess.run("tc qdisc add dev lo root tbf rate 500mbit burst 1mb latency 50ms".split()).returncode:
    give_up("tc can't limit the loopback interface")

running = [ThreadPoolExecutor(1).submit(it) for it in work]
answers = collections.Counter()
time.sleep(2)  # A read that comes before the crowd is let in, and waits it out.
while not all(it.done() for it in running):
    answers[repr(s3("GET", "/reels/small"))] += 1
say("the sixteen got", dict(collections.Counter(repr(it.result()) for it in running)))
say("the reader got", dict(answers))
verdict([f"with 17 clients in all, {count} reads got {answer}" for answer, count in answers.items() if "overload" in answer])
