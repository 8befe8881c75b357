#!/usr/bin/env python3
"""A rebuild guesses that some nodes had retired, and is killed once it has taken the ledger over. The second run leaves one node out, and has `--retired …,none`.
No node of which it says "stays on your word" may then be leaving. CONTROL=1 has `none` in both runs. HOW=same leaves no node out."""
import os
import sqlite3
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 6, 1, ["--auto-epoch", "never", "--shards", "6", "--tolerate", "1", "--stripe-size", "1MB"], ["--disk-kind", "flash"], own_secrets=False)
    [fleet.put(os.urandom(20_000)) for _ in range(4)]
    time.sleep(3)
    nodes = list(fleet.nodes)
    for names in nodes[3:], nodes:
        backup = fleet.backup()
        fleet.stop_all(), fleet.restore(backup), fleet.start_nodes(names)
        if names != nodes:
            rebuild_abandoning(fleet, names, show=False)
        else:
            db = sqlite3.connect(f"{folder}/ledger/ledger.db", timeout=20)
            newest = lambda db=db: db.execute("SELECT count(*) FROM commits").fetchall()[0][0]
            before = newest()
            first = subprocess.Popen(fleet.rebuild_command(names[:1] + names[2:], "--abandon-fragments", "--retired", "node-0" + ",none" * CONTROL))
            while first.poll() is None and newest() >= before:
                time.sleep(0.001)
            first.kill(), db.close()
            if first.wait() >= 0:
                raise SetUp("the first run has ended")
            done = fleet.rebuild(names, "--abandon-fragments", "--retired", "node-0,none", show=False)
            print(done.stderr, done.stdout)
            if done.returncode:
                raise SetUp("the second run was refused")
        fleet.start_control()
        fleet.token = until("a token", lambda names=names: fleet.token_by_secret(f"admin-{len(names)}"))
        until("the gateway", fleet.status)
        names == nodes or (fleet.settle(), time.sleep(3))
    say(states := until("the status", fleet.states))
    return any(state.startswith("retir") and it != "node-0" and it not in done.stderr + done.stdout for it, state in states.items())


main(case)
