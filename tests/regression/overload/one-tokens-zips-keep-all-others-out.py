#!/usr/bin/env python3
"""One token downloads 32 folders as ZIPs over a slow line. Another token's ZIP gets 503 for as long as that lasts.
CONTROL=1 downloads 16."""

import os
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from outage_rig import request
from sites_rig import CONTROL, give_up, say, site, token, verdict

cluster, s3 = site("--shards", "100", "--tolerate", "10")
port, path = int(cluster.gateways[0].rsplit(":", 1)[1]), "/v1/buckets/reels/zip?prefix="
ada, bo = (token(cluster, it, "--role", "read") for it in ("ada", "bo"))
for nth in range(20):
    s3.put_object(Bucket="reels", Key=f"day-12/{nth}.mov", Body=os.urandom(2_000_000))
s3.put_object(Bucket="reels", Key="notes/a.txt", Body=b"small")

lines = [socket.create_connection(("127.0.0.1", port), 30) for _ in range(16 if CONTROL else 32)]
for line in lines:
    line.sendall(f"GET {path}day-12/ HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {ada}\r\n\r\n".encode())
lines = [it for it in lines if it.recv(12).endswith(b"200")] or give_up("no ZIP began")
statuses = []
for _ in range(8):
    for _ in range(16):
        [it.recv(1 << 16) for it in lines]
        time.sleep(0.3)
    statuses.append(request(port, "GET", path + "notes/", headers={"Authorization": f"Bearer {bo}"}).status)
say(f"while one token has {len(lines)} ZIPs, the other gets", statuses)
verdict(["the other token got no ZIP of 5 bytes in 40 s"] * (200 not in statuses))
