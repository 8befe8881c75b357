#!/usr/bin/env python3
"""A draft is deleted, and four nodes of ten are then replaced. Nobody copies garbage, so the draft is left on just enough shards to
be read. The ledger is lost, and one node dies during the rebuild, after the scan. The rebuild exits with 0, and has given the draft
a hold. From then on `status` reports a lost blob and a fleet beyond f, and `fsck` fails.

CONTROL=1 has that node die just after the rebuild."""

import os
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until
from two_ledgers_rig import GRID, rebuild, serve, stop_and_restore


def rebuild_with(fleet, after_the_scan):
    """A proxy in front of PostgreSQL only tells when the scan is over."""
    with socket.create_server(("127.0.0.1", 5433)) as server:
        server.settimeout(30)
        run = subprocess.Popen([it.replace(":5432", ":5433") for it in fleet.rebuild_command(fleet.nodes)])
        client, database = server.accept()[0], socket.create_connection(("127.0.0.1", 5432))

    def answer():
        while data := database.recv(1 << 20):
            client.sendall(data)

    threading.Thread(target=answer, daemon=True).start()
    while data := client.recv(1 << 20):
        if b"CREATE INDEX found_by_root" in data:
            after_the_scan()
        database.sendall(data)
    database.shutdown(socket.SHUT_RDWR)
    return run.wait(30)


def case(folder):
    fleet = Fleet(folder, 10, 1, [*GRID, "--dead-after", "3s"], postgres=True)
    master, draft = os.urandom(900_000), fleet.put(os.urandom(900_000))
    kept = fleet.put(master)
    backup = fleet.backup()
    fleet.cli("retention", "--grace", "0s")
    fleet.cli("rm", draft)
    until("the deletion", lambda: fleet.get(draft)[0] == 410)
    leavers = ["node-0", "node-1", "node-2", "node-3"]
    fleet.replace(leavers)
    fleet.add(1)

    def unplug(*names):
        fleet.stop(*names)
        [fleet.nodes.pop(it, None) for it in names]

    unplug(*leavers)
    stop_and_restore(fleet, backup)
    code = rebuild_with(fleet, lambda: CONTROL or unplug("node-4"))
    say("the rebuild exits with", code)
    unplug("node-4")
    if code:
        rebuild(fleet)
    serve(fleet)
    fleet.cli("retire", "node-4")
    fleet.advance()
    time.sleep(5)
    if fleet.get(kept) != (200, master):
        raise SetUp("the master can't be read")
    fsck = fleet.cli("fsck", check=False)
    say("the draft gets", fleet.get(draft)[0], "and fsck exits with", fsck.returncode)
    print(fleet.cli("status", check=False).stdout)
    return bool(fleet.status()["lost_blobs"])


main(case)
