#!/usr/bin/env python3
"""Two copies of the ledger, with no node failed and every clock right. Editors are saving drafts when the ledger's machine freezes,
and give up. A spare takes over, and confirms a master under each of their keys. The old machine wakes up, commits the drafts that
it had in hand, and confirms none. After the rebuild some keys have the draft in the master's place.

CONTROL=1 lets the drafts finish before the machine freezes."""

import itertools
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import main
from two_ledgers_rig import GRID, TwoCopies, in_some_run, rebuild, serve, stop_and_restore

KEYS = [f"/reels/cut-{n}" for n in range(48)]


def case(folder):
    fleet = TwoCopies(folder, 5, 2, GRID)
    fleet.s3("PUT", "/reels")
    time.sleep(3)
    backup, stop = fleet.backup(), threading.Event()

    def save_drafts(key):
        try:
            for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                fleet.s3("PUT", key, f"draft {n} of {key}".encode(), gateway=1)
        except OSError:
            pass

    editors = [threading.Thread(target=save_drafts, args=[key]) for key in KEYS]
    [it.start() for it in editors]
    time.sleep(2)
    if CONTROL:
        stop.set()
        [it.join() for it in editors]
    fleet.fail_over()
    [it.join() for it in editors]
    say("every editor has had an answer, or has given up and closed the connection")

    for key in KEYS:
        if fleet.s3("PUT", key, b"the master")[0] != 200 or fleet.s3("GET", key)[1] != b"the master":
            raise SetUp("a master wasn't confirmed")
    say(len(KEYS), "masters are confirmed, and read back")
    fleet.wake()
    # With this the old gateway sends its ledger's rows to the nodes.
    say("an upload by ID at the stale copy gets", fleet.http("PUT", "/v1/blobs", b"a clip", gateway=1)[0])
    say("the live ledger now answers", fleet.s3("GET", KEYS[0])[0])

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    wrong = [answer for key in KEYS if (answer := fleet.s3("GET", key)[:2]) != (200, b"the master")]
    say(len(wrong), "masters have been replaced:", wrong[:4])
    return bool(wrong)


main(in_some_run(case))
