#!/usr/bin/env python3
"""4,500 uploads stall after 60,000 bytes each, on a gateway with --memory 1GB, and another editor then uploads 1 MB.
With CONTROL=1 they stall after 1,000 bytes."""
import os, socket, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say, verdict
from by_hand import Fleet, request
import resource

STALLED = 4500
isolate()
files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if files < 6000:
    give_up("it takes a limit of 6,000 open files")
resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
fleet = Fleet(nodes=12, gateway_flags=["--memory", "1GB", "--threads", 4]).found()
gateway, token = fleet.gateways["g0"], fleet.cli("token", "create", "ada").stdout.strip()

head = f"PUT /v1/blobs HTTP/1.1\r\nHost: {gateway}\r\nAuthorization: Bearer {token}\r\nContent-Length: 100000000\r\n\r\n".encode()
stalled = []
for _ in range(STALLED):
    stalled.append(socket.create_connection(tuple(gateway.split(":")), timeout=20))
    stalled[-1].sendall(head + os.urandom(1000 if CONTROL else 60_000))
    time.sleep(0.002)
time.sleep(10)

# A gateway that makes room may need some time for that, so it has two tries.
for _ in range(2):
    began = time.time()
    status, body = request(gateway, fleet.token, "PUT", "/v1/blobs", os.urandom(1_000_000), timeout=20)
    say(f"an upload of 1 MB: {status or 'no answer'} after {time.time() - began:.1f} s", body[:130] if status != 201 else "")
    if status == 201:
        break
say("/readyz:", request(gateway, "", "GET", "/readyz"))
verdict([f"{STALLED} silent connections keep an upload out"] * (status != 201))
