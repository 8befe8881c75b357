#!/usr/bin/env python3
"""A tool puts a file with `If-None-Match: *`, and its gateway dies just after the ledger's commit. Its retry through
another gateway gets 412, and a GET gives the file, so the tool takes it to be saved. The coordinator's machine then
dies, and the ledger is restored from a backup. Nothing notices that, and the file gets 404.

A node's heartbeat may come between the commit and the crash, and tell it of the commit, so there are six tries.
CONTROL=1 retries with no condition, and gets 200. The restore is then noticed.
"""

import contextlib
import glob
import os
import shutil
import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from clock_rig import Cluster, s3_clients, send
from outage_rig import Proxy, request, until

MASTER = b"a master"


def attempt(cluster):
    a, b = s3_clients(cluster)
    a.must("PUT", "/reels")
    for s3 in a, b:
        s3.must("PUT", "/reels/other", b"another")
    ledger = f"{cluster.dir}/ledger.db"
    time.sleep(6)
    with contextlib.closing(sqlite3.connect(ledger)) as live, contextlib.closing(sqlite3.connect(f"{cluster.dir}/backup")) as backup:
        live.backup(backup)

    first = send(a, "PUT", "/reels/cut", MASTER[:-1], {"if-none-match": "*", "content-length": str(len(MASTER))})
    time.sleep(0.5)
    link.down.clear()
    first.send(MASTER[-1:])
    if not until(lambda: cluster.sql("SELECT count(*) FROM objects") == "2", 1, 0.01):
        return None
    cluster.kill("g0")
    retry, read = b("PUT", "/reels/cut", MASTER, headers={} if CONTROL else {"if-none-match": "*"}), b("GET", "/reels/cut")
    for name in "c0", "g1":
        cluster.kill(name)
    say(f"the retry gets {retry}, and a read {read.status} {read.body}")
    if retry.status not in (200, 412):
        return []

    for file in glob.glob(ledger + "*"):
        os.remove(file)
    shutil.copy(f"{cluster.dir}/backup", ledger)
    for name in "c0", "g1":
        cluster.start(name)
    until(lambda: (it := request(cluster.ports[1], "GET", "/readyz")).ok or b"restored" in it.body, 12)
    time.sleep(5)
    after = b("GET", "/reels/cut")
    say("after the restore a read gets", after)
    return [f"the file gets {after}, and a new put {b('PUT', '/reels/new', b'new')}"] if after.status == 404 else []


isolate()
link, outcomes = Proxy(7400, 7410), []
while len(outcomes) < 6 and not any(outcomes):
    link.heal()
    cluster = Cluster(flags=["--code", "grid"], routes={"g0": "127.0.0.1:7400"})
    outcomes.append(attempt(cluster))
    cluster.close()
if outcomes == [None] * 6:
    give_up("the first try was never committed")
verdict(outcomes[-1] or [])
