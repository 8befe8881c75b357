#!/usr/bin/env python3
"""The primary's machine is lost while over a megabyte of WAL is on its way to the standbys. Here that is the end of a segment, which its own
backup has closed, and its link has 100 Mbit/s to widen the moment. The synchronous standby has every confirmed commit, but Patroni takes it for
too far behind, so there is never a failover. With CONTROL=1 the primary is lost ten seconds later."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site, ledger='backup-every = "25s"\n').found()
    primary, standby, _ = fleet.settled()
    site.put(os.urandom(1000))
    site.machines[primary].sh("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "100mbit", "burst", "128k", "latency", "20ms")
    lag = lambda: float(fleet.sql(primary, "SELECT pg_current_wal_lsn() - flush_lsn FROM pg_stat_replication WHERE sync_state = 'sync'") or 0)
    until("the next backup", lambda: lag() > 10e6)
    time.sleep(11.3 if CONTROL else 1.3)
    fleet.cut(primary)
    say(f"the primary, {primary}, is lost")
    works = within(75, lambda: site.put(os.urandom(1000)))
    say("uploads", "work:" if works else "have failed for 75 s:", fleet.members())
    if not works:
        say(f"the log of {standby} has:", [it for it in site.log(standby).splitlines() if "INFO:" in it][-2:])
    return not works


main(case)
