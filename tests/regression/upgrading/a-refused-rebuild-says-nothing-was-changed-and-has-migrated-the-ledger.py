#!/usr/bin/env python3
"""The new `ledger rebuild` is tried on a stopped cluster of an older release, and is refused with "nothing was
changed". It has migrated the ledger, so the cluster's own coordinator never starts again.

OLD_SHARDTIDE is either older release. CONTROL=1 tries the old program's rebuild."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, SetUp, say
from rebuild_rig import Fleet, SMALL, main


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, program=OLD, own_secrets=False)
    fleet.put(b"a master")
    fleet.stop_all(signal.SIGTERM)
    fleet.programs = {"rebuild": OLD if CONTROL else PROGRAM}
    if "nothing was changed" not in fleet.rebuild(list(fleet.nodes)).stderr:
        raise SetUp("it doesn't say that")
    fleet.start_coordinator()
    time.sleep(3)
    say("the coordinator:", fleet.log("coordinator").splitlines()[-1])
    return fleet.procs["coordinator"].poll() is not None


main(case)
