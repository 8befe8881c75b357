#!/usr/bin/env python3
"""While a gateway's link to the coordinator stalls, three nodes of ten come back empty. An upload that they had acknowledged then gets its
certificate, seconds after the coordinator has learnt of the loss, and can never be read. CONTROL=1 restarts them with their disks."""
import json, os, shutil, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import Fleet, request, until

isolate()
from concurrent.futures import ThreadPoolExecutor
from link import Link
fleet = Fleet(gateways=2, flags=["--shards", 100, "--tolerate", 10])
fleet.coordinators["c0"] = "127.0.0.1:7410"
fleet.found()
link = Link(7411, to=7410)
fleet.stop("g1")
fleet.coordinators["c0"] = "127.0.0.1:7411"
fleet.start("g1")
fleet.coordinators["c0"] = "127.0.0.1:7410"
until("the gateway", lambda: fleet.is_ready("g1"))
fleet.put(os.urandom(100_000), "g1")
data = os.urandom(1_000_000)
with ThreadPoolExecutor(1) as pool:
    link.open.clear()
    upload = pool.submit(request, fleet.gateways["g1"], fleet.token, "PUT", "/v1/blobs", data)
    time.sleep(1)
    fleet.stop(*fleet.nodes[:3], how=signal.SIGKILL)
    for node in fleet.nodes[:3]:
        CONTROL or shutil.rmtree(f"{fleet.dir}/{node}")
        fleet.start(node)
    until("the loss", lambda: fleet.status().get("lost_blobs"), 8, fatal=False)
    status = fleet.status()
    say("the margin is", status["margin_shards"], "and lost_blobs is", status.get("lost_blobs"), "; the upload is answered:", upload.done())
    link.open.set()
    code, body = upload.result()
say("the upload gets", code, body[:200])
if code != 201:
    sys.exit(0)
time.sleep(3)
code, body = fleet.get(json.loads(body)["id"])
say("GET gets", code, body[:200] if code != 200 else "")
sys.exit(0 if body == data else 1)
