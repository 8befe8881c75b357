#!/usr/bin/env python3
"""3,000 connections with no credential each send one S3 request of 30 KB, whose query has 8,500 parameters.
With CONTROL=1 it has one parameter of that length."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say, verdict
from by_hand import Fleet
from s3_client import send_at_once
import itertools, resource, string

STRANGERS = 3000
isolate()
files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if files < 17_000:
    give_up("it takes a limit of 17,000 open files")
resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
fleet = Fleet(nodes=12, gateway_flags=["--memory", "400MB", "--threads", 4]).found()
host, letters = fleet.s3_client().host, string.ascii_letters + string.digits
names = ["".join(it) for length in (1, 2, 3) for it in itertools.product(letters, repeat=length)][:8500]
query = f"X-Amz-Credential={'0' * 24}&X-Amz-Expires=999&X-Amz-Signature=x&" + ("_" if CONTROL else "&").join(names)

idle = fleet.peak_megabytes("g0")
statuses = send_at_once(host, f"GET /reels/a?{query} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode(), STRANGERS, 60)
if fleet.running["g0"].poll() is not None:
    verdict(["the gateway has died"])
grown = fleet.peak_megabytes("g0") - idle
say(f"answers: {statuses}; the gateway grew by {grown} MB, or {grown * 1000 // STRANGERS} KB for each stranger")
verdict([f"strangers made a gateway with --memory 400MB take {grown} MB more"] * (grown > 900))
