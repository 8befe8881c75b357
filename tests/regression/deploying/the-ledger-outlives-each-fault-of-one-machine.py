#!/usr/bin/env python3
"""Under load, PostgreSQL, Patroni, etcd and the whole machine are each paused, cut off, killed and stopped, on the primary and on the synchronous standby.
Each time the ledger must come back whole by itself, with every confirmed upload. It takes half an hour. ONLY chooses, as in "primary etcd"."""

import itertools
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import say
from counting_load import Load
from machines import main, until
from packaged_rig import Fleet, within

PORTS = {"postgres": "7411", "patroni": "{ 7412, 7414 }", "etcd": "7413"}


def strike(fleet, host, what, how):
    """Gives what ends the fault."""
    machine, name = fleet.site.machines[host], None if what == "machine" else what
    if how == "pause":
        fleet.signal(host, signal.SIGSTOP, name)
        return lambda: fleet.signal(host, signal.SIGCONT, name)
    if how == "cut" and name:
        # Patroni calls its own machine's etcd.
        rules = "".join(f"{'' if name == 'patroni' else 'iif != lo'} tcp {end} {PORTS[name]} drop\n" for end in ("sport", "dport"))
        machine.sh("nft", "-f", "-", input=f"table inet faults {{\nchain i {{ type filter hook input priority 0\n{rules}}}\n}}\n")
        return machine.filter
    if how == "cut":
        machine.unplug()
        return machine.plug
    if name:
        fleet.signal(host, signal.SIGKILL if how == "kill" else signal.SIGTERM, name)
        return lambda: None
    (fleet.cut if how == "kill" else fleet.down)(host)
    return lambda: fleet.up(host)


def case(site):
    fleet = Fleet(site).found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    load, checked = Load(site, pause=0.2), 0
    for fault in itertools.product(["primary", "standby"], ["postgres", "patroni", "etcd", "machine"], ["pause", "cut", "kill", "stop"]):
        if not set(os.environ.get("ONLY", "").split()) <= set(fault):
            continue
        began, mend = time.time(), strike(fleet, fleet.settled()[fault[0] == "standby"], *fault[1:])
        time.sleep(35)
        mend()
        if not (within(1, lambda: fleet.settled(90)) and within(60, lambda: site.put(os.urandom(100)))):
            say(*fault, "has left", fleet.members(), load.failures(began))
            return True
        blobs = load.blobs[checked:]
        missing, checked = [it[0] for it in blobs if load.download(0, "g1", it)[0] != 200], checked + len(blobs)
        ends = [began, *(at + took for job, status, at, took, _ in load.calls if (job, status) == ("upload", 201) and at + took > began), time.time()]
        say(*fault, f"| {len(blobs)} blobs, {len(missing)} missing | longest gap {max(b - a for a, b in itertools.pairwise(ends)):.0f} s", load.wrong)
        if missing or load.wrong:
            return True
    return False


main(case)
