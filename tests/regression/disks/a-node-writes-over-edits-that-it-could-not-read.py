#!/usr/bin/env python3
"""A node finds the end of its record of edits by reading it, at its first write after a start. If reads give zeros or errors
just then, it takes the record for empty, and writes over it from the beginning. On shared storage every node does.

The fault lasts for one edit, and changes no stored byte. Later the ledger is lost, and is rebuilt on sound disks.
HOW=zeros   instead of errors
CONTROL=1   no fault
"""
import os, signal, sys, time, types
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until
from disk_rig import FaultyDisk, lie


def case(folder):
    fleet = Fleet(folder, nodes=4, flags=["--shards", "4", "--tolerate", "1"], node_flags=["--disk-kind", "flash"])
    save = lambda key, data=b"": until("an edit", lambda: fleet.s3("PUT", key, data)[0] == 200)
    save("/reels")
    backup = fleet.backup()
    keys = [f"/reels/{it}" for it in range(5)]
    [save(it, os.urandom(10_000)) for it in keys]
    time.sleep(1)
    fleet.stop(*fleet.nodes, how=signal.SIGTERM)
    servers = []
    try:
        disks = {0: FaultyDisk(types.SimpleNamespace(work=folder, servers=servers, mounts=fleet.mounts), folder + "/data")}
        fleet.start_nodes(fleet.nodes)
        fleet.whole()
        time.sleep(2)
        lie(disks, not CONTROL and "*/" + os.environ.get("FILES", "!(identity*)"), os.environ.get("HOW", "eio"))
        save("/during")
        time.sleep(0.3)
        lie(disks, None)
        say("the storage works")
        [save(f"/reels/later-{it}", os.urandom(10_000)) for it in range(10)]
        say("before the ledger is lost:", [fleet.s3("GET", it)[0] for it in keys], fleet.cli("fsck", check=False).stdout.strip())
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(fleet.nodes)
        if fleet.rebuild(fleet.nodes).returncode and fleet.rebuild(fleet.nodes, "--abandon-edits").returncode:
            raise SetUp("the rebuild doesn't finish")
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret("later"))
        fleet.ready()
        until("the token", fleet.status)
        found = [fleet.s3("GET", it)[0] for it in keys]
        say("the keys that were confirmed before the fault:", found)
        return 404 in found
    finally:
        fleet.stop_all()
        for server in servers:
            server.kill()


main(case)
