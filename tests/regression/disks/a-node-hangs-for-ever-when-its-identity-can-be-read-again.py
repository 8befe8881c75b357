#!/usr/bin/env python3
"""One node's identity files read as garbage at one start. Once the storage works it deadlocks, and so does every later start.

CONTROL=1   no fault
"""
import os, sys, time, types
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until
from disk_rig import FaultyDisk, lie


def case(folder):
    fleet = Fleet(folder, nodes=4, flags=["--shards", "4", "--tolerate", "1"], node_flags=["--disk-kind", "flash"])
    fleet.put(os.urandom(100_000))
    fleet.stop("node-0")
    servers = []
    try:
        disks = {0: FaultyDisk(types.SimpleNamespace(work=folder, servers=servers, mounts=fleet.mounts), fleet.data("node-0"))}
        lie(disks, not CONTROL and "*identity*", "garbage")
        fleet.start_nodes(["node-0"])
        lie(disks, None)
        say("the storage works")
        time.sleep(3)
        fleet.stop("node-0")
        fleet.start_node("node-0")
        try:
            until("its start", lambda: fleet.log("node-0").count("listening address") == 3, 15)
        except SetUp:
            say("it has not started after 15 s. Its last line:", fleet.log("node-0").splitlines()[-1])
            return fleet.procs["node-0"].poll() is None
    finally:
        fleet.stop_all()
        for server in servers:
            server.kill()


main(case)
