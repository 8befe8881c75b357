#!/usr/bin/env python3
"""In a fleet of many volumes, a master is overwritten, and then its nodes are off for longer than its grace. The first volume
has enough nodes all along. `undelete` leaves the master alone while it counts as lost, so it must work once the nodes are back.

CONTROL=1 turns every node off, which is the worse outage."""
import json
import os
import random
import signal
import sys
import time
import urllib.request

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, say, verdict
from s3_client import value
from s3_rig import Cluster, isolate

GRACE = 35


def get(path):
    request = urllib.request.Request(cluster.gateways[0] + path, headers={"Authorization": "Bearer " + cluster.token})
    try:
        with urllib.request.urlopen(request, timeout=30) as answer:
            return json.load(answer)
    except OSError:
        return {}


def kill(names):
    for name in names:
        cluster.signal(name, signal.SIGKILL)


def start(names):
    cluster.start(*names)
    any(not time.sleep(1) and get("/v1/status").get("margin_shards") == 1 for _ in range(60)) or give_up("the nodes don't come back")


def is_out_of_reach(blob):
    health = get(f"/v1/blobs/{blob}/health")
    return any(stripe["readable"] < health["needed"] for stripe in health.get("stripes", []))


def undelete():
    done = cluster.run("undelete", "s3:/" + path, "--yes")
    return f"undelete exits with {done.returncode}: {' '.join((done.stdout + done.stderr).split())[:250]}"


isolate()
nodes = [f"node-{nth}" for nth in range(20)]
cluster = Cluster("--code", "grid", "--nodes", "20", "--shards", "10", "--tolerate", "1", "--gateways", "1", "--dead-after", "3s")
s3, masters = cluster.client(), {f"/reels/{nth:02}.mov": os.urandom(50_000) for nth in range(60)}
s3.must("PUT", "/reels")
blobs = {path: s3.must("PUT", path, master).headers["x-shardtide-content-id"] for path, master in masters.items()}

# No interface says which nodes have a blob, so some are turned off to see.
for _ in range(20):
    kill(away := random.sample(nodes, 5))
    time.sleep(1)
    path = s3("GET", "/reels/none").status == 404 and next((it for it in blobs if is_out_of_reach(blobs[it])), None)
    start(away)
    if path:
        break
else:
    give_up("no nodes were found that have a master, and not the first volume")

cluster.run("retention", "--grace", f"{GRACE}s").check_returncode()
s3.must("PUT", path, b"a draft")
end, away = time.time() + GRACE + 4, nodes if CONTROL else away
kill(away)
time.sleep(10)
say("while the nodes are off,", undelete())
time.sleep(max(0, end - time.time()))
start(away)
say("once they are back,", undelete())
isinstance(found := value(s3, path), bytes) or give_up(f"the key gets {found}")
verdict(["the master is gone, though all its nodes are back, and `undelete` was run in its grace"] * (found != masters[path]))
