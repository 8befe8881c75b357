#!/usr/bin/env python3
"""Three of four nodes are away, and the operator gives them up. They turn up while the rebuild is replaying the edits, so the operator
presses Ctrl-C and runs it with all four: "It starts over if you add a node". It says that tokens have every edit, so they must work.

A proxy in front of PostgreSQL only times the Ctrl-C. CONTROL=1 has it come in the scan."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, interrupt, main


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--shards", "4", "--tolerate", "1"], postgres=True)
    id, ada = fleet.put(os.urandom(500_000)), fleet.cli("token", "create", "ada").stdout.strip()
    time.sleep(2)
    backup = fleet.backup()
    fleet.put(b"later")
    time.sleep(6)
    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_nodes(fleet.nodes)
    flags = ["--abandon-fragments", "--abandon-blobs", "--abandon-volumes", ",".join(map(str, range(16)))]
    interrupt(fleet.rebuild_command(["node-0"], *flags), b"DELETE FROM found_stripes WHERE" if CONTROL else b"INSERT INTO edits SELECT")
    done = fleet.rebuild(fleet.nodes)
    if done.returncode:
        raise SetUp("the second run was refused")
    fleet.start_control()
    fleet.ready()
    answers = [fleet.get(id, token=it)[0] for it in (fleet.token, ada)]
    say("the admin and the editor get", answers)
    return answers != [200, 200] and "dropped" not in done.stdout + done.stderr


main(case)
