#!/usr/bin/env python3
"""A master is deleted by mistake. With most of its grace left, the ledger is backed up and lost. No gateway runs during the rebuild,
so nobody can undelete anything, and the grace is to stand still. But the rebuild's time counts, and afterwards the master is gone.

The grace is 20 s here, and the rebuild is made to last longer by a link on which each commit takes a second. By default the grace is a
week, and docs/ledger.md gives the archive's rebuild one to five days.

CONTROL=1 has a longer outage, and a quick rebuild."""
import os
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import SMALL, Fleet, main, until
from relay import Relay


def delay_commits(data):
    time.sleep(b"COMMIT" in data.replace(b"COMMITTED", b"") and not CONTROL)


def case(folder):
    fleet = Fleet(folder, 5, 1, [*SMALL, "--code", "grid"], postgres=True)
    fleet.cli("retention", "--grace", "20s")
    until("a bucket", lambda: fleet.s3("PUT", "/reels")[0] == 200)
    until("the master", lambda: fleet.s3("PUT", "/reels/film", b"the master")[0] == 200)
    until("the delete", lambda: fleet.s3("DELETE", "/reels/film")[0] == 204)
    deleted = time.time()
    time.sleep(5)  # Until the nodes have vouched for the delete, a rebuild would replay it, and begin its grace anew.
    fleet.stop_all()
    say(f"the cluster stops {time.time() - deleted:.0f} s into a grace of 20")
    fleet.restore(fleet.backup())
    fleet.start_nodes(list(fleet.nodes))

    time.sleep(25 * CONTROL)
    Relay(5433, 5432, hold=delay_commits)
    command = [it.replace(":5432", ":5433") for it in fleet.rebuild_command(fleet.nodes)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say("the rebuild:", done.stdout or done.stderr)
    if done.returncode:
        raise SetUp("the rebuild was refused")
    fleet.start_control()
    fleet.ready()
    done = fleet.cli("undelete", "s3://reels", "--yes", check=False)
    say("undelete:", done.stdout.strip(), done.stderr.strip())
    return fleet.s3("GET", "/reels/film")[1] != b"the master"


main(case)
