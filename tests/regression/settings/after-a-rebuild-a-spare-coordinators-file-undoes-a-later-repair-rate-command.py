#!/usr/bin/env python3
"""A ledger is rebuilt from a backup, and its coordinator starts. The operator then sets the repair rate by command. A spare coordinator starts, whose file has
the rate that a command had set between the backup and the rebuild. That must not undo the later command. CONTROL=1 takes the backup after the first command.
HOW=typo: there was no first command, the first coordinator has been restarted since, and the spare's rate has never been the ledger's."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main, rebuild_abandoning, until

TYPO = os.environ.get("HOW") == "typo"


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--auto-epoch", "never", "--shards", "4", "--tolerate", "1", "--repair-rate", "auto"])
    rate = lambda: fleet.status()["repair_rate"]
    fleet.put(b"film")
    backup = fleet.backup()
    TYPO or fleet.cli("repair-rate", "2MB")
    backup = fleet.backup() if CONTROL else backup
    fleet.stop_all()
    fleet.start_nodes(fleet.nodes)
    fleet.restore(backup)
    rebuild_abandoning(fleet, fleet.nodes, show=False)
    fleet.start_control()
    fleet.ready()
    fleet.token = until("a token", lambda: fleet.token_by_secret("again"))
    until("the command", lambda: fleet.cli("repair-rate", "500MB"))
    if TYPO:
        fleet.stop("coordinator", how=signal.SIGTERM), fleet.start_coordinator()
    say("after the command:", before := until("the rate", rate))
    fleet.spawn("spare", "coordinator", "--name", "spare", "--ledger", fleet.ledger, "--listen", "127.0.0.1:7411", "--secret-file", fleet.secret, *fleet.flags[:-1], "2MB")
    until("the spare", lambda: fleet.procs["spare"].poll() is not None or __import__("socket").create_connection(("127.0.0.1", 7411), 1))
    time.sleep(3)
    say("after the spare's start:", after := rate(), "; its exit code:", fleet.procs["spare"].poll())
    print(*[it for it in fleet.log("spare").splitlines() if "rate" in it], sep="\n")
    return after != before


main(case)
