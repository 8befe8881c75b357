#!/usr/bin/env python3
"""In a new cluster the spare confirms a blob, and is backed up. The old machine wakes and gets the same bytes, which get 503. The nodes delete those, but for one
that is down. A catch-up then gives the blob that one node's remains, and drops the sound copy. CONTROL=1 leaves out the upload through the old machine."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from keys_rig import Keyed, is_lost_by_a_rebuild
from rebuild_rig import SMALL, main, until
from two_ledgers_rig import TwoCopies, in_some_run

DATA = os.urandom(2_000_000)


class Fleet(TwoCopies, Keyed):
    pass


def case(folder):
    fleet = Fleet(folder, nodes=10, gateways=2, flags=[*SMALL, "--delete-after", "20s"])
    for _ in range(20):
        fleet.put(os.urandom(100), gateway=1)
    fleet.fail_over()
    id = fleet.put(DATA)
    time.sleep(8)
    subprocess.run(["sqlite3", "-readonly", f"{folder}/spare/ledger.db", f"VACUUM INTO '{folder}/backup'"], check=True)
    fleet.wake()
    if not CONTROL:
        status, answer, _ = fleet.http("PUT", "/v1/blobs", DATA, gateway=1)
        say("the same bytes through the old machine get", status, answer[:200])
    time.sleep(2)
    fleet.stop("coordinator", "gateway-1", "node-3")
    stored = lambda: [it["stored_bytes"] for it in fleet.status()["nodes"] if it["name"] != "node-3"]
    until("the nodes to delete the failed upload", lambda: max(stored()) < 400_000, 150)
    say("the other nodes have deleted it, and node-3 returns")
    fleet.start_node("node-3")
    fleet.whole()
    return is_lost_by_a_rebuild(fleet, f"{folder}/backup", id, DATA)


main(in_some_run(case))
