#!/usr/bin/env python3
"""After a rebuild from a backup a coordinator is started with a trial cluster's settings, and refused. The right one is then started. The repair rate
must be the backup's, which is also that one's. CONTROL=1 leaves the wrong start out."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--auto-epoch", "never", "--shards", "4", "--tolerate", "1", "--repair-rate", "200MB"])
    fleet.put(b"film")
    backup, right = fleet.backup(), fleet.flags
    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(fleet.nodes)
    rebuild_abandoning(fleet, fleet.nodes, show=False)
    if not CONTROL:
        fleet.flags = ["--shards", "10", "--tolerate", "1", "--repair-rate", "100KB"]
        fleet.start_coordinator()
        say("the wrong one exits with", fleet.procs["coordinator"].wait(60), fleet.log("coordinator").splitlines()[-1])
    fleet.flags = right
    fleet.start_control()
    say("the repair rate is", rate := until("the gateway", fleet.status)["repair_rate"])
    return rate != 200_000_000


main(case)
