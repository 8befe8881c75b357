#!/usr/bin/env python3
"""A rebuild is rehearsed, and the cluster goes on with its own ledger for two million commits, which are skipped here.
Two changes later that ledger is lost, and half the nodes start on copies of their disks from before those. The rebuild must refuse.

CONTROL=1   no rehearsal
"""
import os
import shutil
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp
from rebuild_rig import Fleet, main

SKIP = "UPDATE head SET commit_number = commit_number + (1 << 44); INSERT INTO commits SELECT commit_number FROM head"


def case(folder):
    fleet = Fleet(folder, nodes=4, flags=["--shards", "4", "--tolerate", "1", "--auto-epoch", "never"], node_flags=["--disk-kind", "flash"])
    fleet.put(os.urandom(100_000))
    time.sleep(2)
    fleet.stop_all()
    live = fleet.backup()
    fleet.start_nodes(fleet.nodes)
    if not CONTROL and fleet.rebuild(fleet.nodes).returncode:
        raise SetUp("the rehearsal failed")
    subprocess.run(["sqlite3", live, SKIP], check=True)
    fleet.restore(live)
    # The rehearsal has fenced it.
    if not CONTROL and fleet.rebuild(fleet.nodes).returncode:
        raise SetUp("its own ledger couldn't be rebuilt")
    old = ["node-0", "node-1"]
    fleet.stop(*old)
    for name in old:
        subprocess.run(["cp", "-a", fleet.data(name), fleet.data(name) + ".old"], check=True)
    fleet.start_nodes(old)
    fleet.start_control()
    fleet.ready()
    for _ in range(2):
        fleet.put(os.urandom(100_000))
        fleet.advance()
    time.sleep(3)
    fleet.stop_all()
    fleet.restore()
    for name in old:
        shutil.rmtree(fleet.data(name))
        os.rename(fleet.data(name) + ".old", fleet.data(name))
    fleet.start_nodes(fleet.nodes)
    return "lack 2 of the 4 shards" not in fleet.rebuild(fleet.nodes).stderr


main(case)
