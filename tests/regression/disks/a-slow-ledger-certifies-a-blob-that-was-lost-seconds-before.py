#!/usr/bin/env python3
"""last-second: the ledger is slow, but not so slow that it counts as away. Half the disks are lost seconds before an upload's commit, and it is certified.
CONTROL=1 loses no disk."""

import os
import socket
import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until

STALL = 2.8  # After 3 s the ledger counts as away, and the nodes are asked again.


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=["--auto-epoch", "never", "--shards", "20", "--tolerate", "4"])
    fleet.put(os.urandom(100_000))
    data = os.urandom(3_000_000)
    link = socket.create_connection(("127.0.0.1", 7400), 100)
    link.sendall(f"PUT /v1/blobs HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {fleet.token}\r\nContent-Length: {len(data)}\r\n\r\n".encode() + data[:-1])
    time.sleep(1)
    ledger = sqlite3.connect(f"{folder}/ledger/ledger.db", timeout=10)
    ledger.execute("BEGIN IMMEDIATE")  # It stands for a slow sync.
    began = time.time()
    link.sendall(data[-1:])
    time.sleep(0.6)
    lost = [] if CONTROL else list(fleet.nodes)[:5]
    fleet.stop(*lost)
    lost_at = time.time()
    [(fleet.wipe(it), fleet.start_node(it)) for it in lost]
    time.sleep(max(0, began + STALL - time.time()))
    ledger.close()
    gap, answer = time.time() - lost_at, link.recv(1 << 16)
    say(f"the commit came {gap:.1f} s after the loss. The answer came after {time.time() - began:.1f} s:", answer[9:12].decode(), answer.split(b"\r\n\r\n")[-1][:160])
    if answer[9:10] != b"2":
        return False
    id = answer.split(b'"id":"')[1].split(b'"')[0].decode()
    try:
        until("the blob", lambda: fleet.get(id) == (200, data), 20)
        return False
    except SetUp:
        say("a read gets", fleet.get(id))
        if gap < 1.5:
            raise SetUp("the loss came too late") from None
        return True


main(case)
