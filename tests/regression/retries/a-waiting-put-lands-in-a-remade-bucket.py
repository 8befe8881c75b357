#!/usr/bin/env python3
"""remade-bucket: a put waits at a gateway that has lost its coordinators. Its bucket is deleted, and another is made with that name, which the put then lands in.
CONTROL=1 makes the new bucket under another name."""

import os
import signal
import socket
import subprocess
import sys
import time
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, PROGRAM, give_up, say, verdict
from line_rig import start

cluster, s3 = start()
name = cluster.named("gateway")[1]
cluster.signal(name, signal.SIGKILL)
time.sleep(1)
apart = subprocess.Popen([PROGRAM, "gateway", "--config", f"{cluster.dir}/config/{name}.toml"], group=4242, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
cluster.await_ready(1)
time.sleep(4)
far = cluster.client(1, cluster.key_of(cluster.grant("first-project", "--role", "write")))
far.must("PUT", "/reels/first", b"x"), far.must("DELETE", "/reels/first")
message = far.message("PUT", "/reels/secret.mov", os.urandom(30_000_000))
link = socket.create_connection(tuple(far.host.split(":")), 90)
link.sendall(message[:-1000])
time.sleep(1)
listens = [tomllib.loads(Path(f"{cluster.dir}/config/{it}.toml").read_text())["listen"].replace(":", " . ") for it in cluster.named("coordinator")]
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet cut {{ chain out {{ type filter hook output priority 0;
    meta skgid 4242 ip daddr . tcp dport {{ {", ".join(listens)} }} reject with tcp reset; }}; }}""")
link.sendall(message[-1000:])
time.sleep(10)
s3.must("DELETE", "/reels")
time.sleep(2)
new = "/other" if CONTROL else "/reels"
s3.must("PUT", new)
b"<Key>" not in s3.must("GET", new).body or give_up("the new bucket is not empty")
time.sleep(2)
subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
say("the put, whose last byte came 10 s before its bucket was deleted, gets", link.recv(4096)[9:12].decode())
found = s3.must("GET", new).tag("Key")
apart.kill()
verdict([f"the new bucket has {found}, which was sent to the old one"] * bool(found))
