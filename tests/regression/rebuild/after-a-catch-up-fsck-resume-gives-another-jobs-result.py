#!/usr/bin/env python3
"""An operator starts `fsck --detach` of everything, and is given the job's number. The job finds slivers missing. The ledger is
then restored from the last backup, and catches up. Somebody checks one sound blob. `fsck --resume`, with the number that the
operator was given, now exits with 0. With CONTROL=1 the ledger is not restored."""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import SMALL, Fleet, main, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL)
    for _ in range(5):
        fleet.put(os.urandom(900_000))
    time.sleep(2)
    backup = fleet.backup()
    fleet.stop("node-0")
    job = str(fleet.json("fsck", "--detach")[0]["id"])
    first = fleet.cli("fsck", "--resume", job, check=False)
    say(f"job {job} of everything: exit {first.returncode}:", first.stdout.strip().replace("\n", " "))
    if first.returncode != 1:
        raise SetUp("the job has found nothing")
    fleet.start_node("node-0")
    fleet.whole()
    small = fleet.put(b"a note")
    if not CONTROL:
        fleet.stop("coordinator")
        fleet.restore(backup)
        if fleet.rebuild(list(fleet.nodes)).returncode:
            raise SetUp("the catch-up was refused")
        fleet.start_coordinator()
        fleet.ready()
        fleet.whole()
    until("the other check", lambda: fleet.cli("fsck", "--detach", small))
    again = fleet.cli("fsck", "--resume", job, check=False)
    say(f"fsck --resume {job}: exit {again.returncode}:", (again.stdout + again.stderr).strip().replace("\n", " "))
    return again.returncode == 0


main(case)
