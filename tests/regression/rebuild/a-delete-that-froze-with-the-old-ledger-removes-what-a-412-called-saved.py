#!/usr/bin/env python3
"""Two copies of the ledger, with no node failed and every clock right. Deletions are on their way when the ledger's machine freezes,
and their clients give up. A spare takes over. A job that saves files with `If-None-Match: *` gets 412 for each, reads it back, and
takes it for saved. The old machine wakes up, commits the deletions, and confirms none. After the rebuild the files are gone.

CONTROL=1 saves them with plain puts."""

import os
import signal
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import main
from two_ledgers_rig import GRID, TwoCopies, in_some_run, rebuild, serve, stop_and_restore

KEYS = [f"/reels/cut-{n}" for n in range(8)]


def case(folder):
    fleet = TwoCopies(folder, 5, 2, GRID)
    fleet.s3("PUT", "/reels")
    for key in KEYS:
        fleet.s3("PUT", key, b"the master", gateway=1)
    time.sleep(3)
    backup = fleet.backup()

    def delete(key):
        with suppress(OSError):
            fleet.s3("DELETE", key, gateway=1)

    delete("/reels/other")
    # The coordinator stops first, so that the deletions are in its socket when the rest of the machine does.
    os.kill(fleet.procs["coordinator"].pid, signal.SIGSTOP)
    editors = [threading.Thread(target=delete, args=[key]) for key in KEYS]
    [it.start() for it in editors]
    time.sleep(0.5)
    fleet.fail_over()
    [it.join() for it in editors]

    headers, expected = ({}, 200) if CONTROL else ({"if-none-match": "*"}, 412)
    for key in KEYS:
        if fleet.s3("PUT", key, b"the master", headers=headers)[0] != expected or fleet.s3("GET", key)[1] != b"the master":
            raise SetUp("a master wasn't called saved")
    say(len(KEYS), "puts have got", expected, "and the files are read back")
    fleet.wake()
    # With this the old gateway sends its ledger's rows to the nodes.
    say("an upload by ID at the stale copy gets", fleet.http("PUT", "/v1/blobs", b"a clip", gateway=1)[0])

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    wrong = [answer[0] for key in KEYS if (answer := fleet.s3("GET", key)[:2]) != (200, b"the master")]
    say(len(wrong), "masters are gone:", wrong)
    return bool(wrong)


main(in_some_run(case))
