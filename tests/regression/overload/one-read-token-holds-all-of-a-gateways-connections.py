#!/usr/bin/env python3
"""A `read` token with a scope leaves 10,000 connections to a gateway idle, each after one request, as a client that leaks them does. Another
token's read and upload must still be served. CONTROL=1 leaves 9,000."""

import resource
import socket
import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, fetch, give_up, say, verdict

most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if most < 19_000:
    give_up("too few files may be open")
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
cluster = Cluster()
editor, viewer = cluster.client(key=cluster.key_of(cluster.grant("editor"))), cluster.grant("viewer", "--role", "read", "--scope", "trailers")
editor.must("PUT", "/reels")
editor.must("PUT", "/reels/master", b"a master")
links = []
for _ in range(9_000 if CONTROL else 10_000):
    links.append(socket.create_connection(("127.0.0.1", urlsplit(cluster.gateways[0]).port), timeout=20))
    links[-1].sendall(f"GET /v1/whoami HTTP/1.1\r\nhost: 127.0.0.1\r\nauthorization: Bearer {viewer}\r\n\r\n".encode())
    links[-1].recv(4096)
answers = {"read": editor("GET", "/reels/master"), "upload": editor("PUT", "/reels/next", b"more")}
say(len(links), "connections are idle;", answers, "; /readyz:", fetch(cluster.gateways[0] + "/readyz").status)
[it.close() for it in links]
verdict([f"another token's {what} got {it}" for what, it in answers.items() if it.status != 200])
