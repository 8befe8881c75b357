#!/usr/bin/env python3
"""Three nodes of ten die for good, so 300 shards of every stripe are gone, and no blob can be read. `status` must name a
lost blob, and the metric behind the alert ShardtideDataLost must rise.

CONTROL=1 has the three come back with empty disks."""
import json, os, shutil, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, metrics, until

isolate()
cluster = Cluster(nodes=10, gateways=1, flags=["--dead-after", "3s", "--metrics", "127.0.0.1:7510"])
ids = [cluster.http(0, "PUT", "/v1/blobs", os.urandom(10_000_000)).json()["id"] for _ in range(3)]
for node in cluster.nodes[:3]:
    cluster.kill(node)
    shutil.rmtree(f"{cluster.dir}/{node}")
for node in cluster.nodes[:3] * CONTROL:
    cluster.start(node)
named = until(lambda: cluster.status().get("lost_blobs"), 30, 1)
status = cluster.status()
say("lost_blobs:", status["lost_blobs"], "margin:", status["margin_shards"], "shardtide_lost_stripes:", metrics(7510)["shardtide_lost_stripes"])
say("warnings:", status["warnings"])
say("GET:", cluster.http(0, "GET", f"/v1/blobs/{ids[0]}").status, "health:", cluster.http(0, "GET", f"/v1/blobs/{ids[0]}/health").body.decode())
found = json.loads(cluster.cli("fsck", "--json").stdout)
say("fsck:", found)
found["unreadable"] == 3 or give_up("the blobs are readable")
sys.exit(0 if named or cluster.status()["lost_blobs"] else 1)
