#!/usr/bin/env python3
"""A machine with gateway 0, the coordinator and PostgreSQL is paused with all its clocks.

A delete waits in its socket, and 9 s later a master's last byte goes to gateway 1. The machine wakes, and gateway 0
gets a processor only once the master is confirmed. CONTROL=1 lets the clocks run on. Needs faketime.
"""

import atexit
import http.client
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../lib"))
import s3_rig
from base import CONTROL, give_up, verdict
from machines import AS_POSTGRES, PG
from s3_client import value
from s3_rig import Cluster, isolate, restart_at


def send(s3, method, body=None, headers=None):
    target, signed = s3.sign(method, "/reels/cut", headers=headers or {})
    connection = http.client.HTTPConnection(s3.host, timeout=60)
    connection.request(method, target, body, signed)
    return connection


def family(pid):
    """The parent first, so that it starts no more."""
    yield pid
    for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
        yield int(child)


isolate()
home = Path(tempfile.mkdtemp())
shutil.chown(home, "postgres")
offset = home / "offset"
offset.write_text("+0")
faked = {
    "LD_PRELOAD": s3_rig.clock("+0")["LD_PRELOAD"],
    "FAKETIME_TIMESTAMP_FILE": str(offset),
    "FAKETIME_NO_CACHE": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "0",
}
subprocess.run([*AS_POSTGRES, f"{PG}/initdb", "-D", home / "pg", "-A", "trust", "--no-sync"], cwd="/", capture_output=True, check=True)
server = ["env", *map("=".join, faked.items()), f"{PG}/postgres", "-D", home / "pg", "-k", home]
postgres = subprocess.Popen([*AS_POSTGRES, *server], cwd="/", stderr=subprocess.DEVNULL)
atexit.register(postgres.send_signal, signal.SIGQUIT)
cluster = Cluster("--nodes", "4", "--gateways", "2", "--shards", "4", "--tolerate", "1", "--ledger", "postgres://postgres@127.0.0.1/postgres")
a, b = cluster.client(0), cluster.client(1)
s3_rig.clock = lambda _: faked
coordinator, gateway = restart_at(cluster, ["coordinator-0", "gateway-0"], None)

b.must("PUT", "/reels")
a.must("PUT", "/reels/cut", b"a draft")
slow = send(b, "PUT", b"m", {"content-length": "10"})
time.sleep(4)
gateway.send_signal(signal.SIGSTOP)
ledger = [pid for parent in (coordinator.pid, postgres.pid) for pid in family(parent) if not os.kill(pid, signal.SIGSTOP)]
paused = time.monotonic()
delete = send(a, "DELETE")
for _ in range(9):
    time.sleep(1)
    slow.send(b"m")
if not CONTROL:
    offset.write_text(f"-{time.monotonic() - paused:.2f}")
for pid in reversed(ledger):
    os.kill(pid, signal.SIGCONT)
woke, status = time.monotonic(), slow.getresponse().status
gateway.send_signal(signal.SIGCONT)
if status != 200:
    give_up("the master was not confirmed")
print(f"the master is confirmed {time.monotonic() - woke:.2f} s after the pause, and the delete gets", delete.getresponse().status)
verdict([] if value(b, "/reels/cut") == b"m" * 10 else ["the confirmed master is gone"])
