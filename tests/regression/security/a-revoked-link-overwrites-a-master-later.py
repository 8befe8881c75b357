#!/usr/bin/env python3
"""A gateway reaches the nodes but no coordinator, and three uploads wait there. An admin revokes the first one's link, forbids the second's links and
limits the third to another network. 20 s later the cut ends, and each overwrites its master. CONTROL=1 revokes the three tokens instead."""

import os
import socket
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from rights_rig import Cluster
from token_rig import fetch

cluster = Cluster("--gateways", "2")
cluster.set_apart()
admin, body, uploads = cluster.s3_of(), os.urandom(200_000), {}
admin.must("PUT", "/reels")
for name in ("link", "no-links", "network"):
    admin.must("PUT", f"/reels/{name}", b"the master")
    token = cluster.grant(name, "--scope", "reels")
    link = cluster.boto(token, 1, signature_version="s3v4").generate_presigned_url("put_object", Params={"Bucket": "reels", "Key": name})
    url = urlsplit(link)
    message = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
    if name == "network":
        message = cluster.s3_of(token, 1).message("PUT", "/reels/network", body)
    uploads[name] = socket.create_connection((url.hostname, url.port), 60), link
    uploads[name][0].sendall(message[:-1000])
time.sleep(2)
cluster.cut_off()
for connection, _ in uploads.values():
    connection.sendall(body[-1000:])
time.sleep(2)
commands = {"link": ["revoke-link", uploads["link"][1]], "no-links": ["edit", "no-links", "--no-links"],
            "network": ["edit", "network", "--from", "10.2.0.0/16"]}
for name, command in commands.items():
    say(cluster.must("token", *(["revoke", name] if CONTROL else command)))
time.sleep(20)
is_master = lambda name: admin.must("GET", f"/reels/{name}").body == b"the master"
all(map(is_master, uploads)) or give_up("an upload has ended before the cut")
say("a new use of the link there gets", fetch(uploads["link"][1], "PUT", b"x"))
cluster.mend()
for name, (connection, _) in uploads.items():
    try:
        say(name, "gets", connection.recv(4096)[:12].decode() or "no answer")
    except OSError as error:
        say(name, "gets", error)
time.sleep(3)
say("$ shardtide events\n" + "\n".join(cluster.must("events").splitlines()[-6:]))
verdict([f"20 s after `token {commands[name][0]}`, the upload has overwritten s3://reels/{name}" for name in uploads if not is_master(name)])
