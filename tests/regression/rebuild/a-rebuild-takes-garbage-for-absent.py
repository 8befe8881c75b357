#!/usr/bin/env python3
"""`ledger rebuild` still takes what the nodes have set aside for absent, unless it reads as zeros or errors.

The ledger is lost, and is rebuilt from a backup as docs/ledger.md says. When the nodes start, and until the command ends,
reads of all but their identity files give other bytes (0x5a). Then the storage works, with no byte changed.
CONTROL=1   no fault
"""
import os, sys, time, types
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main
from disk_rig import FaultyDisk, lie


def case(folder):
    fleet = Fleet(folder, nodes=4, flags=["--shards", "4", "--tolerate", "1"], node_flags=["--disk-kind", os.environ.get("KIND", "flash")])
    backup = fleet.backup()
    assert fleet.s3("PUT", "/reels")[0] == 200
    objects = {f"/reels/{it}": os.urandom(100_000) for it in range(5)}
    assert all(fleet.s3("PUT", key, data)[0] == 200 for key, data in objects.items())
    blobs = {fleet.put(data): data for data in (os.urandom(100_000) for _ in range(5))}
    time.sleep(2)
    fleet.stop_all()
    fleet.restore(backup)
    servers = []
    try:
        disks = {0: FaultyDisk(types.SimpleNamespace(work=folder, servers=servers, mounts=fleet.mounts), folder + "/data")}
        lie(disks, not CONTROL and "*/" + os.environ.get("FILES", "!(identity*)"), os.environ.get("HOW", "garbage"))
        fleet.start_nodes(fleet.nodes)
        time.sleep(3)
        done = fleet.rebuild(fleet.nodes)
        lie(disks, None)
        say("the storage works")
        time.sleep(5)
        if done.returncode and fleet.rebuild(fleet.nodes).returncode:
            raise SetUp("the rebuild doesn't finish")
        fleet.start_control()
        fleet.ready()
        fleet.settle()
        time.sleep(3)
        by_name, by_id = [fleet.s3("GET", it)[0] for it in objects], [fleet.get(it)[0] for it in blobs]
        say("by name:", by_name, " by ID:", by_id, " fsck:", fleet.cli("fsck", check=False).stdout.strip())
        return any(it in (404, 410) for it in by_name + by_id)
    finally:
        fleet.stop_all()
        for server in servers:
            server.kill()


main(case)
