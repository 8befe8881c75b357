#!/usr/bin/env python3
"""A site has one token, and its slow uploads take every seat of a gateway. Its next editor gets 503,
so `/readyz` should fail, and send that editor to another gateway. It passes.

CONTROL=1 leaves ten seats free.
"""

import http.client
import resource
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, isolate, s3_for, say, verdict

isolate()
# A gateway seats half as many connections as it may open files.
resource.setrlimit(resource.RLIMIT_NOFILE, (2000, 2000))
F = fleet()
s3_for(F).must("PUT", "/reels")
site, links = s3_for(F, "site"), []
for nth in range(990 if CONTROL else 1000):
    links.append(socket.create_connection(("127.0.0.1", F.ports[0] + 1)))
    links[-1].sendall(site.message("PUT", f"/reels/{nth}", bytes(2000))[:-1000])
    time.sleep(0.005)
wrong = []
for _ in range(3):
    time.sleep(2)
    put, check = site("PUT", "/reels/note", b"note"), http.client.HTTPConnection("127.0.0.1", F.ports[0], timeout=30)
    check.request("GET", "/readyz")
    ready = check.getresponse().status
    say(f"a put: {put}; /readyz: {ready}")
    wrong.append(put.status == 503 and ready == 200)
verdict(["a gateway that refuses every new editor of the site is ready"] if all(wrong) else [])
