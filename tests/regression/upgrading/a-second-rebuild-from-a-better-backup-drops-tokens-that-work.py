#!/usr/bin/env python3
"""A cluster of 6b9345b is upgraded, gets a new token, and is backed up. The ledger is lost, and is rebuilt with no
backup. The token goes on working, since the record has it. Then the backup turns up, and the ledger is rebuilt from
that. This says that tokens have every edit, and drops the token.

OLD_SHARDTIDE is 6b9345b, only so that the record doesn't reach back to the beginning, as after any month.
CONTROL=1 leaves the first rebuild out."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, SetUp, say
from rebuild_rig import Fleet, SMALL, main, until


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL, program=OLD, own_secrets=False)
    nodes, blob = list(fleet.nodes), fleet.put(b"a master")
    fleet.stop_all(signal.SIGTERM)
    fleet.program = PROGRAM
    fleet.start_control()
    fleet.start_nodes(nodes)
    fleet.ready()
    fleet.token = fleet.token_by_secret("ada")
    fleet.put(b"another")
    time.sleep(5)
    backup = fleet.backup()
    for it in [backup] if CONTROL else [None, backup]:
        fleet.stop_all()
        fleet.restore(it)
        fleet.start_nodes(nodes)
        if fleet.rebuild(nodes).returncode:
            raise SetUp("the rebuild was refused")
        fleet.start_control()
        fleet.ready()
        status = until("an answer", lambda: (lambda it: it != 503 and it)(fleet.get(blob)[0]))
        say("the token gets", status)
        if it is None:
            if status != 200:
                raise SetUp("the first rebuild has dropped the token")
            fleet.put(b"a third")
    return status != 200


main(case)
