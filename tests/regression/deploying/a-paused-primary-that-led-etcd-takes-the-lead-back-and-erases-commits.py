#!/usr/bin/env python3
"""The primary's machine, whose etcd is the leader, is paused. Its standby takes over, and confirms uploads. When the machine wakes up, its etcd
revokes every lease, and so the successor's leader key. The old primary takes the key, and the other two are rewound to it.

A plain pause does that only now and then. Here that etcd's first sync after the pause also takes 2 s, and it still shows only in some runs.
CONTROL=1 has another machine's etcd lead.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import LEDGERS, Fleet, within


def lead_etcd(fleet, host):
    status = {it: fleet.etcd(it, "maintenance/status", {}) for it in LEDGERS}
    wanted = status[host]["header"]["member_id"]
    for it in LEDGERS:
        if status[it]["header"]["member_id"] == status[it]["leader"] != wanted:
            fleet.etcd(it, "maintenance/transfer-leadership", {"targetID": wanted})
    return status[host]["leader"] == wanted


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    old, _, other = fleet.settled()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    until("etcd's leader", lambda: lead_etcd(fleet, other if CONTROL else old))
    fleet.signal(old, signal.SIGSTOP)
    saved = {f"/reels/take-{it}": os.urandom(1000) for it in range(10)}
    for path, body in saved.items():
        until("an upload", lambda path=path, body=body: fleet.write(path, body) == 200, 120)
    say("the primary is paused, and its successor has confirmed ten uploads")

    slow = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=2s:when=1", "-o", "/dev/null"]
    disk = subprocess.Popen(["strace", "-f", *slow, "-p", str(fleet.pids(old, "etcd")[0])], stderr=subprocess.PIPE)
    disk.stderr.readline()
    fleet.signal(old, signal.SIGCONT)
    time.sleep(2)
    disk.terminate()
    disk.communicate()
    time.sleep(20)
    is_well = within(40, lambda: all(site.s3("GET", path)[:2] == (200, body) for path, body in saved.items()) and fleet.write("/reels/last") == 200)
    say(fleet.members(other), "have", [within(2, lambda it=it: fleet.sql(it, "SELECT count(*) FROM objects")) for it in LEDGERS], "objects")
    return not is_well


main(case)
