#!/usr/bin/env python3
"""A node joins after the last backup, gets shards, and dies. After a rebuild `retire` doesn't know it, and its secret goes on working.

With CONTROL=1 the backup is taken after it has joined.
"""

import os
import shutil
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main


def case(folder):
    fleet = Fleet(folder, flags=["--code", "grid"])
    backup = fleet.backup()
    (gone,) = fleet.add(1)
    fleet.advance()
    fleet.whole()
    fleet.put(os.urandom(3_000_000))
    if CONTROL:
        backup = fleet.backup()
    say(f"{gone} has joined and holds shards; its machine leaves, and the ledger is lost")
    time.sleep(3)
    fleet.stop_all()
    fleet.restore(backup)
    others = [it for it in fleet.nodes if it != gone]
    fleet.start_nodes(others)
    if fleet.rebuild(others).returncode:
        raise SetUp("the rebuild failed")
    fleet.start_control()
    fleet.ready()
    fleet.settle()
    say("`status` names it:", gone in fleet.cli("status").stdout)
    done = fleet.cli("retire", gone, check=False)
    say(f"retire {gone}: exit {done.returncode}:", (done.stdout + done.stderr).strip())

    shutil.rmtree(fleet.data(gone))
    os.mkdir(fleet.data(gone))
    fleet.start_node(gone)
    time.sleep(8)
    fleet.advance()
    state = fleet.states().get(gone)
    say("started again with its secret, after the next change it is:", state or "refused")
    return state not in (None, "retired")


main(case)
