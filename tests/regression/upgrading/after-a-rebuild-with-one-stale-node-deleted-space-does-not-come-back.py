#!/usr/bin/env python3
"""One node is off while a tenth of the blobs are deleted. The ledger is then rebuilt with every node, so that node's
garbage counts as fragments. Nothing is lost. Afterwards every blob is deleted, and a fifth of the space stays taken
for --abandon-after, with no word of it.

CONTROL=1 leaves that node on."""
import os, random, sys, time
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until


def case(folder):
    flags = ["--auto-epoch", "never", "--shards", "10", "--tolerate", "1", "--stripe-size", "100KB", "--dead-after", "3s", "--delete-after", "3s"]
    fleet = Fleet(folder, 10, 1, flags, node_flags=["--disk-kind", "flash"])
    nodes, each = list(fleet.nodes), ThreadPoolExecutor(24).map
    stored = lambda: sum(it["stored_bytes"] for it in fleet.status()["nodes"]) // 10**6
    fleet.cli("retention", "--grace", "1s")
    ids = list(each(lambda _: fleet.put(os.urandom(90_000)), range(6000)))
    random.shuffle(ids)
    if not CONTROL:
        fleet.stop("node-0")
    fleet.cli("rm", *ids[:600])
    time.sleep(12)
    backup = fleet.backup()
    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(nodes)
    if fleet.rebuild(nodes, "--abandon-fragments", show=False).returncode:
        raise SetUp("the rebuild was refused")
    fleet.start_control()
    fleet.ready()
    fleet.whole()
    before = stored()
    list(each(lambda at: fleet.cli("rm", "--all", *ids[at:at + 200]), range(600, len(ids), 200)))
    until("the deletions", lambda: fleet.status()["blobs"] == 0)
    time.sleep(20)
    say(f"no blob is left, and the nodes store {stored()} of {before} MB. Warnings:", fleet.status()["warnings"])
    return stored() > before / 20  # The fragments themselves are about a hundredth.


main(case)
