#!/usr/bin/env python3
"""A node is retired, and a slow change has begun, so it has the only copy of its shards. Its disk fails every read.
`fsck --nodes` of that node must not exit with 0.

CONTROL=1 leaves the change out."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, READS, fail, until

isolate()
cluster = Cluster(nodes=10, gateways=1, flags=["--dead-after", "3s"])
for _ in range(5):
    cluster.http(0, "PUT", "/v1/blobs", os.urandom(10_000_000)).ok or give_up("an upload")
cluster.add_node()
until(lambda: len(cluster.status()["nodes"]) == 11, 20) or give_up("the newcomer")
time.sleep(2)
for words in [["repair-rate", "10KB"], ["retire", "n0"]] + [["epoch", "advance"]] * (not CONTROL):
    cluster.cli(*words).returncode == 0 or give_up(words)
time.sleep(2)
def fsck():
    done = cluster.cli("fsck", "--nodes", "n0")
    node = next(it for it in cluster.status()["nodes"] if it["name"] == "n0")
    say(f"n0 is {node['state']}, with {node['shards']} shards and the fault {node['fault']}. fsck exits with {done.returncode}:", done.stdout.split("\n"))
    return done.returncode
fsck()
fail(cluster, "n0", READS)
until(lambda: any(it["fault"] for it in cluster.status()["nodes"]), 30) or give_up("the fault did not show")
sys.exit(1 if fsck() == 0 else 0)
