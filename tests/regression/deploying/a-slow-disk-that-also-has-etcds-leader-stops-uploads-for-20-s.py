#!/usr/bin/env python3
"""Each sync takes 0.7 s on the primary's disk, for PostgreSQL and for etcd, which that machine leads as it does in a new fleet. It must be replaced in about 10 s.
CONTROL=1 has another machine lead etcd."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from counting_load import Load
from machines import main, until
from packaged_rig import LEDGERS
from sick_ledger_rig import Slowed, longest_gap, missing, roles, start


def case(site):
    fleet = start(site, disks="1500M")
    load = Load(site, pause=0.2)
    primary, standby, third = fleet.settled()
    states = {it: fleet.etcd(it, "maintenance/status", {}) for it in LEDGERS}
    leader, wanted = next(it for it in LEDGERS if states[it]["leader"] == states[it]["header"]["member_id"]), third if CONTROL else primary
    if leader != wanted:
        fleet.etcd(leader, "maintenance/transfer-leadership", {"targetID": states[wanted]["header"]["member_id"]})
    time.sleep(3)
    slow, began = Slowed(fleet.pids(primary, "postgres") + fleet.pids(primary, "etcd"), "delay_enter=700ms"), time.time()
    until("a successor", lambda: fleet.sql(standby, "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync' AND NOT pg_is_in_recovery()"), 90)
    took = time.time() - began
    time.sleep(5)
    say(f"{primary} was replaced after {took:.0f} s, and no upload worked for {longest_gap(load, began):.0f} s, at a load of {os.getloadavg()[0]:.0f}:", roles(fleet, third))
    say("refused:", load.failures(began))
    slow.end()
    load.stop()
    return took > 14 or load.wrong or missing(load)


main(case)
