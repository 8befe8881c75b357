#!/usr/bin/env python3
"""A standby's etcd crashes with a damaged sector in its log, and ends at every restart. Its PostgreSQL goes on streaming, so `status` shows
nothing wrong. When the primary is then lost, there is no failover. CONTROL=1 damages nothing."""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site).found()
    primary, _, other = fleet.settled()
    if not CONTROL:
        with open(max(fleet.data(other).glob("patroni/etcd/member/wal/*.wal")), "r+b") as log:
            log.seek(4096)
            log.write(os.urandom(512))
    fleet.signal(other, signal.SIGKILL, "etcd")
    time.sleep(50)
    status = site.status()
    warnings = [it for it in status["warnings"] if fleet.ip(other) in it or "etcd" in it]
    say(f"its etcd has ended {site.log(other).count('etcd has ended')} times. Warnings: {warnings}; processes: { {it['state'] for it in status['processes']} }")
    if warnings:
        return False
    fleet.cut(primary)
    works = within(60, lambda: site.put(os.urandom(1000)))
    say("with the primary lost, uploads", "work" if works else "fail for 60 s")
    return not works


main(case)
