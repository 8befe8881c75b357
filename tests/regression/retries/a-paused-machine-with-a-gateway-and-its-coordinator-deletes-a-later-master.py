#!/usr/bin/env python3
"""The ledger stalls, and a machine with gateway 0 and the coordinator that it asks is paused with its clocks.

A delete waits in its socket, and 9 s later a master's last byte goes to gateway 1, whose coordinator runs on.
The machine wakes as soon as the master is confirmed. CONTROL=1 leaves out the stall. Needs faketime.
"""

import http.client
import re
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
cluster = Cluster("--nodes", "4", "--gateways", "2", "--coordinators", "2", "--shards", "4", "--tolerate", "1")
a, b, offset = cluster.client(0), cluster.client(1), Path(cluster.work, "offset")
for nth in 0, 1:
    gateway, coordinator = (Path(cluster.dir, f"config/{role}-{nth}.toml") for role in ("gateway", "coordinator"))
    address = re.search(r"(?m)^listen = (.*)", coordinator.read_text())[1]
    gateway.write_text(re.sub(r"(?m)^coordinators = (\[[^]]*\]|.*)", f"coordinators = [{address}]", gateway.read_text()))
cluster.restart_with(["gateway-1"])
offset.write_text("+0")
faked = {
    "LD_PRELOAD": s3_rig.clock("+0")["LD_PRELOAD"],
    "FAKETIME_TIMESTAMP_FILE": str(offset),
    "FAKETIME_NO_CACHE": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "0",
}
s3_rig.clock = lambda _: faked
machine = restart_at(cluster, ["coordinator-0", "gateway-0"], None)

b.must("PUT", "/reels")
a.must("PUT", "/reels/cut", b"a draft")
slow = send(b, "PUT", b"m", {"content-length": "10"})
time.sleep(3)
ledger = sqlite3.connect(cluster.dir + "/ledger/ledger.db", timeout=20, isolation_level=None)
ledger.execute("BEGIN" if CONTROL else "BEGIN IMMEDIATE")
time.sleep(0.5)
for process in machine:
    process.send_signal(signal.SIGSTOP)
paused = time.monotonic()
delete = send(a, "DELETE")
for _ in range(9):
    time.sleep(1)
    slow.send(b"m")
ledger.execute("ROLLBACK")
if slow.getresponse().status != 200:
    give_up("the master was not confirmed")
offset.write_text(f"-{time.monotonic() - paused:.2f}")
for process in machine:
    process.send_signal(signal.SIGCONT)
print("the delete gets", delete.getresponse().status)
verdict([] if value(b, "/reels/cut") == b"m" * 10 else ["the confirmed master is gone"])
