#!/usr/bin/env python3
"""Two coordinators run, with two repair rates that the ledger has both had. Both must start again after a rebuild from a backup (HOW=backup), from
none (HOW=none), or after an upgrade from d0dc5ecb in $OLD_SHARDTIDE (HOW=upgrade). CONTROL=1 gives both the same rate."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, SetUp, say
from rebuild_rig import Fleet, main, rebuild_abandoning

HOW = os.environ.get("HOW", "backup")


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--auto-epoch", "never", "--shards", "4", "--tolerate", "1", "--repair-rate", "auto"], program=OLD if HOW == "upgrade" else PROGRAM)
    fleet.put(b"film")
    backup, flags = fleet.backup(), fleet.flags[:-1]

    def second():
        fleet.spawn("second", "coordinator", "--name", "second", "--ledger", fleet.ledger, "--listen", "127.0.0.1:7411", "--secret-file", fleet.secret, *flags, rate)
        time.sleep(4)
        return fleet.procs["second"].poll()

    rate = "auto" if CONTROL else "200MB"
    fleet.cli("repair-rate", "200MB")
    if second() is not None:
        raise SetUp(fleet.log("second"))
    say("a command has set 200MB, and coordinators with auto and with", rate, "run")
    fleet.stop_all()
    fleet.program = PROGRAM
    fleet.start_nodes(fleet.nodes)
    if HOW != "upgrade":
        fleet.restore(backup if HOW == "backup" else None)
        rebuild_abandoning(fleet, fleet.nodes, show=False)
    else:
        # Here it is the other order that fails.
        fleet.flags, rate = [*flags, rate], "auto"
    fleet.start_control()
    fleet.ready()
    say("the second coordinator's exit code:", code := second(), fleet.log("second").splitlines()[-1])
    return code is not None


main(case)
