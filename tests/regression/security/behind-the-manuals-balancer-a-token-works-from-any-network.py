#!/usr/bin/env python3
"""HAProxy is set up as docs/deploying.md says, and the gateway has `--trusted-proxies`. A token that is limited to the studio's network then works from
outside it, and `reads` has a false address. The proxy gets `option forwardfor` if that page asks for the header, and with CONTROL=1."""

import atexit
import http.client
import os
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from rights_rig import Cluster

STUDIO, PROXY, OUTSIDE = "127.2.0.0/16", "127.2.0.5", "127.9.0.1"
cluster = Cluster()
cluster.restart_with(cluster.named("gateway"), "--trusted-proxies", PROXY)
cluster.await_ready()
manual = Path(os.environ.get("SHARDTIDE_SOURCE", "."), "docs/deploying.md").read_text().lower()
is_asked_for = "forwardfor" in manual or "x-forwarded-for" in manual
config = cluster.file("haproxy.cfg", f"""global
    nbthread 2
    maxconn 100
listen api
    mode http
    timeout connect 5s
    timeout client 1m
    timeout server 1m
    option abortonclose
    {"option forwardfor" if CONTROL or is_asked_for else ""}
    bind 127.0.0.1:9001
    server gateway {urlsplit(cluster.gateways[0]).netloc} source {PROXY}
""".encode())
proxy = subprocess.Popen(["haproxy", "-db", "-f", config], stderr=subprocess.DEVNULL)
atexit.register(lambda: (proxy.kill(), proxy.wait()))
master = cluster.must("put", cluster.file("master.mxf", b"the master")).split()[0]
token = cluster.grant("ben", "--role", "read", "--from", STUDIO)
time.sleep(2)


def get(source, **headers):
    connection = http.client.HTTPConnection("127.0.0.1", 9001, timeout=30, source_address=(source, 0))
    connection.request("GET", f"/v1/blobs/{master}", headers={"authorization": "Bearer " + token, **headers})
    return connection.getresponse().status


say("from the studio:", get("127.2.7.7"))
got = {"plainly": get(OUTSIDE), "with an X-Forwarded-For of its own": get(OUTSIDE, **{"x-forwarded-for": "127.2.3.4"})}
say("$ shardtide reads\n" + cluster.must("reads"))
verdict([f"a token for {STUDIO} has read the master from {OUTSIDE}, {how}" for how, status in got.items() if status == 200])
