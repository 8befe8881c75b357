#!/usr/bin/env python3
"""The ledger's machine is paused while files are being copied. At the promoted standby an admin deletes their only names, and takes them down.
The machine wakes. Nobody but an admin may read them afterwards. All times are the defaults. CONTROL=1 leaves out the copies."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from fork_rig import Missed, Paused, main

COUNT = 3


def case(folder):
    fleet = Paused(folder)
    fleet.s3("PUT", "/reels")
    reader = fleet.cli("token", "create", "reader", "--role", "read").stdout.strip()
    for n in range(COUNT):
        fleet.s3("PUT", f"/reels/leak-{n}", os.urandom(1000 + n), gateway=1)
    ids = {it["size"] - 1000: it["id"] for it in fleet.json("ls", "--all")}
    time.sleep(1)
    copy = lambda n: fleet.s3("PUT", f"/reels/copy-{n}", headers={"x-amz-copy-source": f"/reels/leak-{n}"}, gateway=1)
    fleet.pause_during([lambda n=n: copy(n) for n in range(0 if CONTROL else COUNT)], answers=[4, 3, 4, 5])
    fleet.promote()
    for n in range(COUNT):
        for name in fleet.json("stat", ids[n])[0]["names"]:
            fleet.s3("DELETE", "/" + name)
        fleet.cli("rm", "--all", ids[n])
    served = lambda: [n for n in range(COUNT) if fleet.get(ids[n], token=reader)[0] == 200]
    time.sleep(3)
    if served():
        raise SetUp("the takedowns had no effect")
    say("each name that `stat` shows is deleted, and `rm --all` has exited with 0. A reader gets", fleet.get(ids[0], token=reader)[0])
    fleet.wake()
    has_caught_up = fleet.catches_up()
    fleet.serves()
    time.sleep(2)
    if not (wrong := served()):
        raise Missed(f"all are still down. The ledger has caught up: {has_caught_up}")
    say(f"WRONG: the reader gets {len(wrong)} of them by their IDs. One is {fleet.json('stat', ids[wrong[0]])[0]['names']}, which gets",
        fleet.s3("GET", f"/reels/copy-{wrong[0]}", token=reader)[0])
    return True


main(case, tries=6)
