#!/usr/bin/env python3
"""identity-1 again, on nodes that have once been through a rebuild whose ledger was never used (a rehearsal, or the real ledger turned up).

Later the ledger comes back as its last backup, and for the nodes' first three seconds reads of their identity files give garbage.
CONTROL=1   no rehearsal
"""
import os, shutil, sys, time, types
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main
from disk_rig import FaultyDisk, lie


def case(folder):
    fleet = Fleet(folder, nodes=4, flags=["--shards", "4", "--tolerate", "1"], node_flags=["--disk-kind", os.environ.get("KIND", "flash")])
    fleet.put(os.urandom(100_000))
    time.sleep(2)
    if not CONTROL:
        fleet.stop_all()
        live = shutil.copy(fleet.backup(), folder + "/live.db")
        fleet.start_nodes(fleet.nodes)
        if fleet.rebuild(fleet.nodes).returncode:
            raise SetUp("the rehearsal failed")
        fleet.restore(live)
        # The rehearsal has fenced it.
        if fleet.rebuild(fleet.nodes).returncode:
            raise SetUp("its own ledger couldn't be rebuilt")
        fleet.start_control()
        fleet.ready()
        fleet.put(os.urandom(100_000))
        say("the cluster serves again with its own ledger")
        time.sleep(2)
    backup = fleet.backup()
    blobs = {fleet.put(data): data for data in (os.urandom(100_000) for _ in range(5))}
    fleet.stop_all()
    fleet.restore(backup)
    servers, is_early = [], os.environ.get("EARLY")
    try:
        disks = {0: FaultyDisk(types.SimpleNamespace(work=folder, servers=servers, mounts=fleet.mounts), folder + "/data")}
        lie(disks, "*/identity*", "garbage")
        fleet.start_nodes(fleet.nodes)
        is_early and fleet.start_control()
        time.sleep(3)
        lie(disks, None)
        say("the storage works")
        time.sleep(3)
        is_early or fleet.start_control()
        time.sleep(10)
        before = [fleet.get(it)[0] for it in blobs]
        say("the blobs that the backup lacks get", before)
        if any(it in (404, 410) for it in before):
            return True
        fleet.stop_all()
        fleet.start_nodes(fleet.nodes)
        if fleet.rebuild(fleet.nodes).returncode:
            return True
        fleet.start_control()
        fleet.ready()
        after = [fleet.get(it)[0] for it in blobs]
        say("after a rebuild they get", after)
        return any(it != 200 for it in after)
    finally:
        fleet.stop_all()
        for server in servers:
            server.kill()


main(case)
