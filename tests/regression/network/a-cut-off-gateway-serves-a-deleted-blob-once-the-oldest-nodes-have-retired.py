#!/usr/bin/env python3
"""A gateway has read a blob, and is then cut off from the coordinator, but not from the nodes. The five oldest
of 30 nodes are replaced, and the blob is deleted. The gateway must stop serving it, since the 25 other
holders, which it can reach, all know that it is garbage.

CONTROL=1 replaces the five newest nodes instead."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, Proxy, b3, until

isolate()
link = Proxy(7700, 7410)
cluster = Cluster(nodes=30, gateways=2, flags=["--dead-after", "3s"], routes={"g1": "127.0.0.1:7700"})
cluster.cli("retention", "--grace", "2s").returncode == 0 or give_up("retention")
data = os.urandom(200_000)
path = f"/v1/blobs/{b3(data)}"
cluster.http(0, "PUT", path, data).ok and cluster.http(1, "GET", path).body == data or give_up("the upload or the first read")

link.up.clear(), link.down.clear()
say("the second gateway has read the blob, and is cut off from the coordinator")
by_age = [node["name"] for node in cluster.status()["nodes"]]
leavers = by_age[-5:] if CONTROL else by_age[:5]
for _ in leavers:
    cluster.add_node()
until(lambda: len(cluster.status()["nodes"]) == 35, 30) or give_up("the new nodes")
cluster.cli("retire", *leavers).returncode == 0 and cluster.cli("epoch", "advance", "--wait").returncode == 0 or give_up("the change")
until(lambda: sum(node["state"] == "retired" for node in cluster.status()["nodes"]) == 5, 30) or give_up("they did not retire")
say("retired:", *leavers)

cluster.http(0, "DELETE", path).ok and until(lambda: cluster.http(0, "GET", path).status == 410, 20) or give_up("the deletion")
say("the first gateway answers 410")
time.sleep(15)
answers = [cluster.http(1, "GET", path) for _ in range(5)]
say("15 s later the second answers", [answer.status for answer in answers])
sys.exit(1 if any(answer.body == data for answer in answers) else 0)
