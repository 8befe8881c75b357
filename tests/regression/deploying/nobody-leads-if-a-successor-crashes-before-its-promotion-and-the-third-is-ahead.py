#!/usr/bin/env python3
"""The primary loses power, and its last WAL has reached only the third server. The successor's PostgreSQL is killed once, just as it has taken the key.
Two sound machines have every commit, so one must lead. CONTROL=1 kills it a second before it takes the key."""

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
    fleet = start(site)
    load = Load(site, pause=0.2)
    old, successor, third = fleet.settled()
    within(30, lambda: len(load.blobs) > 10)
    with open(f"{site.dir}/logs/{successor}.log") as log:
        log.read()
        site.machines[old].filter(outgoing=f"ip daddr {fleet.ip(successor)} drop")
        time.sleep(0.4)
        site.machines[old].unplug()
        fleet.cut(old)
        end = time.time() + (1.5 if CONTROL else 40)
        while "repair take_over" not in log.read() and time.time() < end:
            time.sleep(0.002)
    if time.time() > end and not CONTROL:
        raise SetUp("there was no failover")
    fleet.signal(successor, signal.SIGKILL, "postgres")
    say(f"{old} is off, and PostgreSQL is killed on {successor}")
    works = within(100, lambda: saves(site))
    say("an upload works" if works else "no upload has worked for 100 s", roles(fleet, third))
    if not works:
        say(successor, [it.split("INFO: ")[1] for it in site.log(successor).splitlines() if "doesn't take the lead" in it][-1:])
        return True
    load.stop()
    return load.wrong or missing(load)


main(case)
