#!/usr/bin/env python3
"""Before an upgrade from 0.2.0 ($OLD_SHARDTIDE) is finished, masters are overwritten and then removed, each step by a coordinator of either release.
The ledger is rebuilt from a backup from before that. `undelete` must then know of both steps for every key, and its plan must be as it was, except
where 0.2.0 took the second step and so forgot the first. There it must now do what it does where this release took both."""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import OLD, PROGRAM, SetUp, say
from rebuild_rig import Fleet, main, until
from two_ledgers_rig import GRID, client, rebuild, serve, stop_and_restore

RELEASES = [OLD, PROGRAM, OLD, PROGRAM]
NEW_TURN = 1
# The turns of the two steps, and whether the master is removed by its ID, or else uncovered and deleted.
CASES = [(*turns, by_id) for turns in itertools.combinations_with_replacement(range(len(RELEASES)), 2) for by_id in (False, True)]


def plan(fleet):
    return {it["key"]: it for it in fleet.json("undelete", "s3://reels", "--dry-run") if "key" in it}


def case(folder):
    if not OLD:
        raise SetUp("set OLD_SHARDTIDE")
    fleet, versions = Fleet(folder, 5, 1, GRID, program=OLD), {}
    fleet.cli("retention", "--grace", "1d")
    s3 = client(fleet)
    s3.create_bucket(Bucket="reels", ObjectLockEnabledForBucket=True)
    backup = fleet.backup()
    for turn, fleet.program in enumerate(RELEASES):
        fleet.stop_all()
        fleet.start_nodes(list(fleet.nodes))
        serve(fleet)
        until("an upload", lambda: fleet.put(b"ready"))
        for it in CASES:
            at, (first, second, by_id) = {"Bucket": "reels", "Key": str(it)}, it
            if turn == first:
                versions[it] = [s3.put_object(**at, Body=body)["VersionId"] for body in (b"master", b"junk")]
            if turn == second:
                s3.delete_object(**at, VersionId=versions[it][not by_id])
                if not by_id:
                    s3.delete_object(**at)
    until("the finish", lambda: fleet.cli("upgrade", "--finish"))
    before = plan(fleet)
    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    after, wrong = plan(fleet), []
    for it in CASES:
        old, new = before[str(it)], after[str(it)]
        say(it, f"had {len(old['spells'])} spells and {old['step']}, and has {len(new['spells'])} and {new['step']}")
        if len(new["spells"]) != 2 or (new["spells"][1:] != old["spells"] if RELEASES[it[1]] == OLD else new != old):
            wrong.append(it)
        elif new["step"] != before[str((NEW_TURN, NEW_TURN, it[2]))]["step"]:
            wrong.append((it, new["step"]))
    return wrong


main(case)
