#!/usr/bin/env python3
"""A read token opens idle connections until the gateway takes no more, and an admin then revokes it.
CONTROL=1 stops at the documented 10,000."""
import os, socket, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say, verdict
from by_hand import Fleet, request, run
import resource

isolate()
files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if files < 17_000:
    give_up("it takes a limit of 17,000 open files")
resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
fleet = Fleet(nodes=12, gateway_flags=["--memory", "400MB", "--threads", 4]).found()
gateway, blob = fleet.gateways["g0"], fleet.put(b"a master")["id"]
token = fleet.cli("token", "create", "ada", "--role", "read").stdout.strip()
get = lambda path: f"GET {path} HTTP/1.1\r\nHost: {gateway}\r\nAuthorization: Bearer {token}\r\n\r\n".encode()

held, most, began = [], 10_000 if CONTROL else 15_000, time.time()
while len(held) < most and time.time() - began < 60:
    batch = [socket.create_connection(tuple(gateway.split(":")), timeout=10) for _ in range(min(200, most - len(held)))]
    [it.sendall(get("/v1/whoami")) for it in batch]
    before, deadline = len(held), time.time() + 3
    for it in batch:
        try:
            it.settimeout(max(deadline - time.time(), 0.01))
            held.append(it) if it.recv(4096).startswith(b"HTTP/1.1 200") else it.close()
        except OSError:
            it.close()
    if len(held) == before:
        break
say(f"the token holds {len(held)} idle connections")
if len(held) < 1000:
    give_up("the token doesn't work")

began = time.time()
try:
    done = run("token", "revoke", "ada", endpoint="http://" + gateway, token=fleet.token, timeout=45)
    outcome = f"exits with {done.returncode} {done.stderr.strip()}"
except subprocess.TimeoutExpired:
    outcome = "has no answer"
say(f"after {time.time() - began:.0f} s `token revoke ada` {outcome}")
say("/healthz:", request(gateway, "", "GET", "/healthz", timeout=5))
try:
    held[-1].settimeout(10)
    held[-1].sendall(get(f"/v1/blobs/{blob}"))
    still_reads = b"HTTP/1.1 200" in held[-1].recv(4096)
except OSError:
    still_reads = False
verdict([f"the token holds {len(held)} connections, its revocation didn't get in, and it still reads"] * still_reads)
