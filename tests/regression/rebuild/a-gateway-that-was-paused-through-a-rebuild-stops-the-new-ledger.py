#!/usr/bin/env python3
"""A gateway is paused with its clocks, as in a virtual machine, just before the answer to an upload's commit reaches it.
The ledger is lost and rebuilt, and then the gateway wakes. The new ledger must go on. Needs faketime.

CONTROL=1   its clocks run
"""
import os
import signal
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until
from s3_rig import clock


def case(folder):
    fleet = Fleet(folder, nodes=4, flags=["--shards", "4", "--tolerate", "1"], node_flags=["--disk-kind", "flash"])
    offset = Path(folder, "offset")
    offset.write_text("+0")
    faked = ["env", "LD_PRELOAD=" + clock("+0")["LD_PRELOAD"], f"FAKETIME_TIMESTAMP_FILE={offset}", "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=0"]
    fleet.spawn("sleeper", "gateway", "--coordinators", fleet.COORDINATOR, "--secret-file", fleet.secret, "--listen", "127.0.0.1:7402", "--memory", "2GB", wrap=faked)
    until("that gateway", lambda: fleet.put(os.urandom(1000), gateway=1))
    backup = fleet.backup()

    ledger = sqlite3.connect(folder + "/ledger/ledger.db", timeout=20, isolation_level=None)
    ledger.execute("BEGIN IMMEDIATE")
    upload = ThreadPoolExecutor().submit(fleet.http, "PUT", "/v1/blobs", os.urandom(1000), gateway=1)
    time.sleep(0.7)
    for name in "sleeper", *fleet.nodes:
        fleet.procs[name].send_signal(signal.SIGSTOP)
    paused = time.monotonic()
    ledger.execute("ROLLBACK")
    until("the commit", lambda: ledger.execute("SELECT blobs FROM head").fetchall() == [(2,)], 10)
    ledger.close()
    time.sleep(0.5)

    fleet.stop("coordinator", "gateway-0", *fleet.nodes)
    fleet.restore(backup)
    fleet.start_nodes(fleet.nodes)
    if fleet.rebuild_as_advised(fleet.nodes).returncode:
        raise SetUp("the rebuild failed")
    fleet.start_control()
    until("an upload", lambda: fleet.put(os.urandom(1000)))
    if not CONTROL:
        offset.write_text(f"-{time.monotonic() - paused:.2f}")
    fleet.procs["sleeper"].send_signal(signal.SIGCONT)
    say("the upload gets", upload.result()[0])
    time.sleep(3)
    status, body, _ = fleet.http("PUT", "/v1/blobs", os.urandom(1000))
    say("the next gets", status, body[:200])
    return status != 201


main(case)
