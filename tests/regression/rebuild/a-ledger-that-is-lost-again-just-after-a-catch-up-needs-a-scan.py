#!/usr/bin/env python3
"""A backup catches up, and the ledger is lost again as the first node joins it. The same backup can't catch up now, and the whole
fleet has to stop for a scan. CONTROL=1 loses it three seconds later."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import SMALL, Fleet, main
from restore_rig import must, rebuild, serve


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL)
    must(fleet.s3("PUT", "/reels"))
    backup = fleet.backup()
    for turn in range(6):
        must(fleet.s3("PUT", f"/reels/{turn}", b"master"))
        fleet.stop("coordinator")
        fleet.restore(backup)
        rebuild(fleet)
        joins = lambda: sum(fleet.log(it).count("joined cluster") for it in fleet.nodes)
        before, end = joins(), time.time() + 30
        fleet.start_coordinator()
        while joins() == before and time.time() < end:
            time.sleep(0.001)
        time.sleep(3 if CONTROL else 0.002 * turn)
        fleet.stop("coordinator")
        say("the ledger is lost again, after", joins() - before, "nodes have joined")
        fleet.restore(backup)
        done = rebuild(fleet, check=False)
        if done.returncode:
            return "takes a scan" in done.stderr
        fleet.start_coordinator()
        serve(fleet)
    return False


main(case)
