#!/usr/bin/env python3
"""The ledger stalls, and gateway 0 is paused with its clocks, as in a virtual machine.

A delete waits in its socket, and 9 s later a master's last byte goes to gateway 1. Gateway 0 wakes as soon as the
master is confirmed, so that neither its clock nor the ledger's shows the pause. CONTROL=1 leaves out the stall.
Needs faketime.
"""

import http.client
import signal
import sqlite3
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../lib"))
import s3_rig
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate, restart_at


def send(s3, method, body=None, headers=None):
    target, signed = s3.sign(method, "/reels/cut", headers=headers or {})
    connection = http.client.HTTPConnection(s3.host, timeout=60)
    connection.request(method, target, body, signed)
    return connection


isolate()
cluster = Cluster("--nodes", "4", "--gateways", "2", "--shards", "4", "--tolerate", "1")
a, b, offset = cluster.client(0), cluster.client(1), Path(cluster.work, "offset")
offset.write_text("+0")
faked = {
    "LD_PRELOAD": s3_rig.clock("+0")["LD_PRELOAD"],
    "FAKETIME_TIMESTAMP_FILE": str(offset),
    "FAKETIME_NO_CACHE": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "0",
}
s3_rig.clock = lambda _: faked
[gateway] = restart_at(cluster, ["gateway-0"], None)

b.must("PUT", "/reels")
a.must("PUT", "/reels/cut", b"a draft")
slow = send(b, "PUT", b"m", {"content-length": "10"})
time.sleep(3)
ledger = sqlite3.connect(cluster.dir + "/ledger/ledger.db", timeout=20, isolation_level=None)
ledger.execute("BEGIN" if CONTROL else "BEGIN IMMEDIATE")
time.sleep(0.5)
gateway.send_signal(signal.SIGSTOP)
paused = time.monotonic()
delete = send(a, "DELETE")
for _ in range(9):
    time.sleep(1)
    slow.send(b"m")
ledger.execute("ROLLBACK")
if slow.getresponse().status != 200:
    give_up("the master was not confirmed")
offset.write_text(f"-{time.monotonic() - paused:.2f}")
gateway.send_signal(signal.SIGCONT)
print("the delete gets", delete.getresponse().status)
verdict([] if value(b, "/reels/cut") == b"m" * 10 else ["the confirmed master is gone"])
