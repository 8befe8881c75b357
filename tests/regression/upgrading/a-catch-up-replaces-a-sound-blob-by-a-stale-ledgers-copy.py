#!/usr/bin/env python3
"""A plain blob is uploaded again through a stale copy of the ledger, and that gets 503. Nodes are replaced, and later the ledger catches up from a backup.
It gives the blob the remains of that upload, and drops the sound copy. CONTROL=1 leaves out the upload through the stale copy.

It needs 8a78b3d5 in $OLD_SHARDTIDE.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from keys_rig import Keyed, is_lost_by_a_rebuild, upgraded
from rebuild_rig import main
from two_ledgers_rig import TwoCopies, in_some_run

DATA = os.urandom(2_000_000)


class Fleet(TwoCopies, Keyed):
    pass


def case(folder):
    saved = []
    fleet = upgraded(folder, lambda it: saved.append(it.put(DATA)), kind=Fleet, gateways=2)
    for _ in range(20):
        fleet.put(os.urandom(100), gateway=1)
    backup = fleet.backup()
    fleet.fail_over()
    fleet.wake()
    if not CONTROL:
        status, answer, _ = fleet.http("PUT", "/v1/blobs", DATA, gateway=1)
        say("the same bytes through the old machine get", status, answer[:200])
    time.sleep(2)
    fleet.stop("coordinator", "gateway-1")
    leavers = list(fleet.nodes)[:7]
    fleet.replace(leavers)
    fleet.unplug(leavers)
    fleet.whole()
    say("seven nodes are replaced")
    return is_lost_by_a_rebuild(fleet, backup, saved[0], DATA)


main(in_some_run(case))
