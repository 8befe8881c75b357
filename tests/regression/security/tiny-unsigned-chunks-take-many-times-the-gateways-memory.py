#!/usr/bin/env python3
"""300 connections each upload 720 KB in unsigned `aws-chunked` chunks of one byte. CONTROL=1 uses chunks of 60 KB."""
import os, sys, threading
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say, verdict
from by_hand import Fleet
from s3_client import send_at_once
import base64, zlib

MEMORY, CONNECTIONS = 200, 300
isolate()
fleet = Fleet(nodes=12, gateway_flags=["--memory", f"{MEMORY}MB", "--threads", 4]).found()
s3 = fleet.s3_client(token=fleet.cli("token", "create", "ada").stdout.strip())
s3.must("PUT", "/reels")
size, count = (60_000, 12) if CONTROL else (1, 120_000)
crc = base64.b64encode(zlib.crc32(b"x" * size * count).to_bytes(4, "big"))
body = b"%x\r\n%s\r\n" % (size, b"x" * size) * count + b"0\r\nx-amz-checksum-crc32:%s\r\n\r\n" % crc
headers = {"x-amz-trailer": "x-amz-checksum-crc32", "x-amz-decoded-content-length": str(size * count), "content-encoding": "aws-chunked"}

idle = fleet.peak_megabytes("g0")
message = s3.message("PUT", "/reels/a", body, None, headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
sending = threading.Thread(target=lambda: say("answers:", send_at_once(s3.host, message, CONNECTIONS, 120)), daemon=True)
sending.start()
grown, allowed = 0, MEMORY + CONNECTIONS * 768 * 1024 // 10**6
while sending.is_alive() and grown <= allowed * 1.25:
    sending.join(0.5)
    if fleet.running["g0"].poll() is not None:
        verdict(["the gateway has died"])
    grown = fleet.peak_megabytes("g0") - idle
say(f"the gateway grew by {grown} MB, and {allowed} MB are promised")
verdict([f"the gateway took {grown} MB more, where {allowed} MB are promised"] * (grown > allowed * 1.25))
