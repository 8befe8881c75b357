#!/usr/bin/env python3
"""400 connections each complete an upload with 259 KB of `<Part/>`. CONTROL=1 sends as many bytes of blanks."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say, verdict
from by_hand import Fleet
from s3_client import send_at_once

MEMORY, CONNECTIONS = 200, 400
isolate()
fleet = Fleet(nodes=12, gateway_flags=["--memory", f"{MEMORY}MB", "--threads", 4]).found()
s3 = fleet.s3_client(token=fleet.cli("token", "create", "ada").stdout.strip())
s3.must("PUT", "/reels")
upload = s3.must("POST", "/reels/a", query={"uploads": ""}).tag("UploadId")
xml = b"<CompleteMultipartUpload>" + (b"       " if CONTROL else b"<Part/>") * 37_000 + b"</CompleteMultipartUpload>"

idle = fleet.peak_megabytes("g0")
statuses = send_at_once(s3.host, s3.message("POST", "/reels/a", xml, {"uploadId": upload}), CONNECTIONS, 60)
if fleet.running["g0"].poll() is not None:
    verdict(["the gateway has died"])
grown, allowed = fleet.peak_megabytes("g0") - idle, MEMORY + CONNECTIONS * 768 * 1024 // 10**6
say(f"answers: {statuses}; the gateway grew by {grown} MB, and {allowed} MB are promised")
verdict([f"the gateway took {grown} MB more, where {allowed} MB are promised"] * (grown > allowed * 1.25))
