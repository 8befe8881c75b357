#!/usr/bin/env python3
"""A master is deleted by mistake. With most of its grace left, the ledger goes back by one upload, as after a snapshot's restore or a
failover to a stale standby. The cluster notices, and answers 503 until an operator comes and rebuilds the ledger. Nobody can undelete
anything meanwhile, but that time counts against the grace, and afterwards the master is gone.

CONTROL=1 stops the coordinator for that time."""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import SMALL, Fleet, main, until


def case(folder):
    fleet = Fleet(folder, 5, 1, [*SMALL, "--code", "grid"])
    fleet.cli("retention", "--grace", "30s")
    until("a bucket", lambda: fleet.s3("PUT", "/reels")[0] == 200)
    until("the master", lambda: fleet.s3("PUT", "/reels/film", b"the master")[0] == 200)
    until("the delete", lambda: fleet.s3("DELETE", "/reels/film")[0] == 204)
    time.sleep(6)  # Until the nodes have vouched for the delete, a rebuild would replay it, and begin its grace anew.
    snapshot = fleet.backup()
    until("an upload", lambda: fleet.put(b"one more upload"))

    fleet.stop("coordinator")
    fleet.restore(snapshot)
    fleet.start_coordinator()
    until("the cluster to notice", lambda: b"ledger rebuild" in fleet.s3("GET", "/reels")[1])
    say("the ledger has gone back, and requests get 503")
    if CONTROL:
        fleet.stop("coordinator")
    time.sleep(32)

    fleet.stop_all()
    fleet.start_nodes(list(fleet.nodes))
    if fleet.rebuild_as_advised(list(fleet.nodes)).returncode:
        raise SetUp("the rebuild was refused")
    fleet.start_control()
    fleet.ready()
    done = fleet.cli("undelete", "s3://reels", "--yes", check=False)
    say("undelete:", done.stdout.strip(), done.stderr.strip())
    return fleet.s3("GET", "/reels/film")[1] != b"the master"


main(case)
