#!/usr/bin/env python3
"""An admin revokes links that delete, while a second gateway is paused. They are used there only 8 s later, and when the gateway wakes they delete
their masters. It is a race, so there are several rounds. CONTROL=1 revokes the links' tokens instead."""

import signal
import socket
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from rights_rig import Cluster

cluster = Cluster("--gateways", "2")
admin, paused, deleted = cluster.s3_of(), cluster.named("gateway")[1], []
admin.must("PUT", "/reels")
first, second = ["--endpoint", cluster.gateways[0]], cluster.s3_of(gateway=1)
for round in range(10):
    s3 = cluster.boto(cluster.grant(f"ben-{round}", "--scope", "reels"), 1, signature_version="s3v4")
    links = {key: s3.generate_presigned_url("delete_object", Params={"Bucket": "reels", "Key": key}) for key in (f"{round}-{nth}" for nth in range(16))}
    for key in links:
        admin.must("PUT", f"/reels/{key}", b"the master")
    time.sleep(2.5)
    # As a load balancer's are, the connections are open already.
    connections = [socket.create_connection(("127.0.0.1", urlsplit(cluster.s3[1]).port), 60) for _ in links]
    for connection in connections:
        connection.sendall(second.message("HEAD", "/reels", b""))
        connection.recv(4096)
    cluster.signal(paused, signal.SIGSTOP)
    for command in [["revoke", f"ben-{round}"]] if CONTROL else [["revoke-link", it] for it in links.values()]:
        cluster.must("token", *command, *first)
    time.sleep(8)
    for connection, url in zip(connections, map(urlsplit, links.values())):
        connection.sendall(f"DELETE {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n".encode())
    time.sleep(0.5)
    cluster.signal(paused, signal.SIGCONT)
    say("round", round, "gets", [it.recv(4096)[9:12].decode() for it in connections])
    if deleted := [key for key in links if admin("GET", f"/reels/{key}").status == 404]:
        break
verdict([f"a link that was first used 8 s after its revocation has deleted s3://reels/{key}" for key in deleted])
