#!/usr/bin/env python3
"""In a failover the old machine commits a put that the spare lacks, and answers 503. The nodes delete its slivers after `delete-after`, here 3 s.
Then the ledger is restored from the last backup, and must be rebuilt with nothing given up. CONTROL=1 rebuilds before the slivers are deleted."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from fork_rig import Lagging, in_three_tries
from rebuild_rig import until
from two_ledgers_rig import GRID


def case(folder):
    fleet, master, draft = Lagging(folder, 10, 2, [*GRID, "--dead-after", "3s", "--delete-after", "1h" if CONTROL else "3s"]), os.urandom(100_000), os.urandom(90_000)
    fleet.s3("PUT", "/reels"), fleet.s3("PUT", "/reels/master", master, gateway=1)
    backup = fleet.backup()
    time.sleep(2)
    fleet.fail_over_during("PUT", "/reels/master", draft)
    try:
        until("the nodes to delete it", lambda: all("deleted slivers" in fleet.log(it) for it in fleet.nodes), 5 if CONTROL else 70)
    except SetUp as why:
        say(why)
    time.sleep(3)
    say("the key still has the master:", fleet.s3("GET", "/reels/master")[1] == master, "and fsck exits with", fleet.cli("fsck", check=False).returncode)

    is_refused = fleet.restore_and_rebuild(backup).returncode
    if is_refused:
        say("no node has failed, but the catch-up is refused. So the fleet is stopped for a scan")
        fleet.stop_all(), fleet.start_nodes(list(fleet.nodes))
        if fleet.rebuild(list(fleet.nodes), "--scan").returncode:
            fleet.rebuild(list(fleet.nodes), "--scan", "--abandon-blobs")
        fleet.start_spare(), fleet.start_gateway(0)
    until("an upload", lambda: fleet.s3("PUT", "/reels/last", b"the last")[0] == 200)
    status, body, _ = fleet.s3("GET", "/reels/master")
    say(f"the key gets {status}, and its bucket's listing {fleet.s3('GET', '/reels')[0]}")
    say("undelete:", fleet.cli("undelete", "s3://reels/master", "--dry-run", check=False).stdout.strip())
    return is_refused or body not in (master, draft)


in_three_tries(case)
