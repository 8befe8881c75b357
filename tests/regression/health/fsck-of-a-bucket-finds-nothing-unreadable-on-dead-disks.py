#!/usr/bin/env python3
"""Three disks of ten fail every read, so no blob can be read. `fsck` must count and list the blobs as unreadable, whatever
its scope.

CONTROL=1 kills the three nodes in the place of their disks."""
import json, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, READS, b3, fail, until

isolate()
cluster = Cluster(nodes=10, gateways=1, flags=["--dead-after", "3s"])
data = os.urandom(3_000_000)
cluster.s3(0, "PUT", "/reels").ok and cluster.s3(0, "PUT", "/reels/a", data).ok or give_up("the object")
for node in cluster.nodes[:3]:
    cluster.kill(node) if CONTROL else fail(cluster, node, READS)
until(lambda: cluster.status().get("margin_shards") == -200, 40) or give_up("the faults did not show")
cluster.http(0, "GET", f"/v1/blobs/{b3(data)}").status == 503 or give_up("it is readable")
wrong = []
for scope in [], ["s3://reels"], [b3(data)]:
    done = cluster.cli("fsck", "--json", *scope)
    say("fsck", *(it[:12] for it in scope), "says", done.stdout.strip())
    wrong += [scope] * (json.loads(done.stdout)["unreadable"] == 0)
sys.exit(1 if wrong else 0)
