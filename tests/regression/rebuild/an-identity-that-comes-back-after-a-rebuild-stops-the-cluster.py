#!/usr/bin/env python3
"""One node's identity files read as garbage while the ledger is rebuilt. That is within f, and the rebuild succeeds.
Its storage is then mended, and it is restarted. It takes its old mark in, and the coordinator refuses the new ledger as a restored one.

CONTROL=1   the fault never ends
LATE=1      it ends only once the cluster is serving again, with no restart. That takes the node with the highest mark, so it is the last to join
"""
import os, sys, time, types
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until
from disk_rig import FaultyDisk, lie


def case(folder):
    fleet = Fleet(folder, nodes=4, flags=["--shards", "4", "--tolerate", "1"], node_flags=["--disk-kind", os.environ.get("KIND", "flash")])
    blobs = [fleet.put(os.urandom(100_000)) for _ in range(5)]
    time.sleep(2)
    is_late, servers = os.environ.get("LATE"), []
    if is_late:
        fleet.stop(*fleet.nodes), fleet.start_nodes(["node-0"])
        time.sleep(2)
    fleet.stop_all()
    fleet.restore()
    try:
        disks = {0: FaultyDisk(types.SimpleNamespace(work=folder, servers=servers, mounts=fleet.mounts), fleet.data("node-0"))}
        lie(disks, "*identity*", "garbage")
        fleet.start_nodes(fleet.nodes)
        if fleet.rebuild(fleet.nodes).returncode:
            raise SetUp("the rebuild failed")

        def end_fault():
            if not CONTROL:
                lie(disks, None)
                say("node-0's storage works again")
            if not is_late:
                time.sleep(3), fleet.stop("node-0")
                fleet.start_nodes(["node-0"])
            time.sleep(3)

        is_late or end_fault()
        fleet.start_control()
        if is_late:
            fleet.token = until("a token", lambda: fleet.token_by_secret("again"))
            fleet.ready(), fleet.settle()
            say("the cluster serves:", [fleet.get(it)[0] for it in blobs], "and takes an upload:", fleet.put(b"new"))
            end_fault()
        time.sleep(5)
        if not is_late:
            try:
                fleet.token = until("a token", lambda: fleet.token_by_secret("again"), 10)
                fleet.ready(15)
            except SetUp as why:
                say(why)
        answers = [fleet.get(it) for it in blobs] + [fleet.http("PUT", "/v1/blobs", b"newer")[:2]]
        say("reads and an upload get", [it[0] for it in answers], answers[-1][1][:200])
        for name in "node-0", "coordinator":
            print(*[it[:300] for it in fleet.log(name).splitlines()[-3:]], sep="\n")
        return any(it[0] not in (200, 201) for it in answers)
    finally:
        fleet.stop_all()
        for server in servers:
            server.kill()


main(case)
