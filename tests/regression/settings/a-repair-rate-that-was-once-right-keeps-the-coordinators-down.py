#!/usr/bin/env python3
"""The operator raises the repair rate with the command, and keeps the coordinators' settings in step. Later the command changes it
again. No coordinator then comes back from a restart. CONTROL=1 leaves out the second command."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--shards", "4", "--tolerate", "1", "--repair-rate", "auto"])

    def restart():
        fleet.stop("coordinator")
        fleet.start_coordinator()
        until("the coordinator", lambda: fleet.procs["coordinator"].poll() or time.sleep(3) or fleet.status())
        return fleet.procs["coordinator"].poll()

    fleet.cli("repair-rate", "100MB")
    fleet.flags[-1] = "100MB"
    if restart():
        raise SetUp("the ledger's own rate was refused")
    if not CONTROL:
        fleet.cli("repair-rate", "200MB")
    say("exit:", code := restart(), fleet.log("coordinator").splitlines()[-1])
    return bool(code)


main(case)
