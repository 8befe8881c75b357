#!/usr/bin/env python3
"""The primary is cut off for a few seconds, in which it begins a backup. Its successor's PostgreSQL is killed once, just as it has been promoted, and the cut ends.
All three machines are then well, so one must lead. CONTROL=1 leaves the kill out."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from counting_load import Load
from machines import main
from packaged_rig import within
from sick_ledger_rig import missing, roles, saves, start


def case(site):
    fleet = start(site, disks="1500M", ledger='backup-every = "2s"\nbackups-kept = 1\n')
    load = Load(site, pause=0.2)
    old, successor, third = fleet.settled()
    within(30, lambda: len(load.blobs) > 10)
    postmaster = fleet.pids(successor, "postgres")[0]
    with open(f"{site.dir}/logs/{successor}.log") as log:
        log.read()
        site.machines[old].unplug()
        end = time.time() + 40
        while "database system is ready to accept connections" not in log.read():
            if time.time() > end:
                raise SetUp("there was no failover")
            time.sleep(0.002)
    if not CONTROL:
        os.kill(postmaster, signal.SIGKILL)
        fleet.signal(successor, signal.SIGKILL, "postgres")
    site.machines[old].plug()
    say(f"{successor} was promoted, and {old} is back")
    works = within(100, lambda: saves(site))
    say("an upload works" if works else "no upload has worked for 100 s", roles(fleet, third))
    if not works:
        for host in old, successor:
            say(host, [it.split("INFO: ")[1] for it in site.log(host).splitlines() if "INFO: " in it and "ahead" in it][-1:])
        return True
    load.stop()
    return load.wrong or missing(load)


main(case)
