#!/usr/bin/env python3
"""The ledger's three machines lose power under load. One of them then starts late, or has a disk that is only a few commits old, which Patroni's
limit of 1 MB can't see. Each time the ledger must come back with every confirmed upload, and all three must stream. ONLY chooses, as in "0 4"."""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import say
from counting_load import Load
from machines import main, sh, until
from packaged_rig import LEDGERS, Fleet, within

# Whose disk is old, who starts late, and whether the ledger may wait for that one.
CASES = [("primary", None, False), (None, "primary", False), ("standby", None, False), (None, "standby", False),
         ("primary", "primary", False), ("standby", "primary", False), ("primary", "standby", True)]


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("the first backups", lambda: all("is verified" in site.log(it) for it in LEDGERS))  # Each begins a new file of WAL.
    until("a bucket", lambda: fleet.write("/reels") == 200)
    saved = []

    def is_well():
        return fleet.write("/reels/last") == 200 and all(site.s3("GET", it)[:2] == (200, it.encode()) for it in saved)

    for number in map(int, os.environ.get("ONLY", "").split() or range(len(CASES))):
        hosts = dict(zip(["primary", "standby"], fleet.settled(90), strict=False))
        old, late, may_wait = *map(hosts.get, CASES[number][:2]), CASES[number][2]
        load = Load(site, keys=0, pause=0.05)
        if old:
            fleet.signal(old, signal.SIGSTOP)
            sh("cp", "-a", "--sparse=always", fleet.data(old) / "patroni/postgres", fleet.dir / "snapshot")
            fleet.signal(old, signal.SIGCONT)
        for _ in range(5):
            saved.append(f"/reels/take-{len(saved)}")
            until("an upload", lambda: fleet.write(saved[-1], saved[-1].encode()) == 200)
        if (old, late) == (hosts["standby"], hosts["primary"]):
            # Only the third has the commits then, and none has waited for it.
            load.stop()
            time.sleep(1)
        fleet.cut(*LEDGERS)
        if old:
            shutil.rmtree(fleet.data(old) / "patroni/postgres")
            (fleet.dir / "snapshot").rename(fleet.data(old) / "patroni/postgres")

        began = time.time()
        fleet.up(*(it for it in LEDGERS if it != late))
        is_back, took = within(45 if may_wait else 120, is_well), time.time() - began
        if late:
            fleet.up(late)
        is_whole = (is_back or may_wait) and within(1, lambda: fleet.settled(90)) and within(60, is_well)
        load.stop()
        agree = within(30, lambda: len({fleet.sql(it, "SELECT count(*) FROM objects") for it in LEDGERS}) == 1)
        say(f"old: {CASES[number][0]}, late: {CASES[number][1]} |", f"back after {took:.0f} s" if is_back else "it waited", load.wrong)
        if not (is_whole and agree) or load.wrong or any(load.download(0, "g1", it)[0] != 200 for it in load.blobs):
            say("that has left", fleet.members(), [within(2, lambda it=it: fleet.sql(it, "SELECT count(*) FROM objects")) for it in LEDGERS])
            return True
    return False


main(case)
