#!/usr/bin/env python3
"""A route round the fix of upgrading-9. A cluster of 6b9345b, which writes no memo, replaces four nodes, and `status` offers them.
The ledger is lost before they are erased, and the new program rebuilds it with every node listed. They are given shards, with no
word of it, and erasing them loses the archive.

OLD_SHARDTIDE is 6b9345b. NO_BACKUP=1 rebuilds from none. CONTROL=1 runs the new program from the start."""
import os, re, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, SetUp, say
from rebuild_rig import Fleet, main, until


def case(folder):
    flags = ["--auto-epoch", "never", "--shards", "50", "--tolerate", "5", "--stripe-size", "1MB", "--dead-after", "3s", "--delete-after", "3s"]
    fleet = Fleet(folder, 10, 1, flags, program=PROGRAM if CONTROL else OLD, own_secrets=False)
    blobs = {fleet.put(data): data for data in (os.urandom(900_000) for _ in range(6))}
    backup, leavers = fleet.backup(), list(fleet.nodes)[:4]
    fleet.replace(leavers)
    time.sleep(3)
    say("before the loss:", *re.findall(r"Can stop .*", fleet.cli("status").stdout))

    fleet.stop_all()
    fleet.program = PROGRAM
    fleet.restore(None if os.environ.get("NO_BACKUP") else backup)
    fleet.start_nodes(list(fleet.nodes))
    done = fleet.rebuild_as_advised(list(fleet.nodes))
    if done.returncode and "--retired" in done.stderr:
        done = fleet.rebuild(list(fleet.nodes), "--retired", ",".join(leavers), "--abandon-fragments", "--abandon-edits")
    if done.returncode:
        raise SetUp("the rebuild was refused")
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("second"))
    fleet.ready()
    fleet.whole()
    say("after the rebuild:", {it["name"]: (it["state"], it["shards"]) for it in fleet.status()["nodes"] if it["name"] in leavers})
    time.sleep(10)  # For --delete-after.
    for name in leavers:
        fleet.wipe(name)
    answers = {id: fleet.get(id) for id in blobs}
    say("once they are erased the blobs get", [it[0] for it in answers.values()])
    return any(answers[id] != (200, data) for id, data in blobs.items())


main(case)
