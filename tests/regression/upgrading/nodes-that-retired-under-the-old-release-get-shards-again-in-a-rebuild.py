#!/usr/bin/env python3
"""A cluster of d0dc5ecb, whose nodes have the join secret, is backed up, and then replaces four nodes. They hear that
they have retired, and `status` offers them. The ledger is lost before they are erased, and the new program rebuilds it,
with every node listed. docs/ledger.md says that such nodes get no slice, and can still be erased. They are given shards,
and erasing them loses the archive.

OLD_SHARDTIDE is d0dc5ecb. CONTROL=1 runs the new program from the start."""
import os, re, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, SetUp, say
from rebuild_rig import Fleet, main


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
    fleet.restore(backup)
    fleet.start_nodes(list(fleet.nodes))
    if fleet.rebuild_as_advised(list(fleet.nodes)).returncode:
        raise SetUp("the rebuild was refused")
    fleet.start_control()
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
