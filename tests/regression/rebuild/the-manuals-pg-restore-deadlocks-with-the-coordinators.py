#!/usr/bin/env python3
"""A dump is restored with the command of docs/ledger.md, while the coordinator runs and editors work, as the manual allows.
Now and then `pg_restore` fails with "deadlock detected". With CONTROL=1 the coordinator is stopped for each restore."""
import http.client
import os
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import SMALL, Fleet, main, until

ROUNDS = 25


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL, postgres=True)
    fleet.s3("PUT", "/reels")

    def edit(name):
        while True:
            try:
                fleet.s3("PUT", f"/reels/{name}", os.urandom(100))
                fleet.s3("GET", "/reels", query={"list-type": 2})
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.02)

    for name in range(4):
        threading.Thread(target=edit, args=(name,), daemon=True).start()
    for nth in range(1, ROUNDS + 1):
        dump = fleet.backup()
        until("an upload", lambda: fleet.put(os.urandom(100)))
        if CONTROL:
            fleet.stop("coordinator")
        url = fleet.ledger + "&target_session_attrs=read-write"
        command = ["pg_restore", "--single-transaction", "--clean", "--if-exists", "--dbname", url, dump]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            say(f"restore {nth} failed:", done.stderr.strip()[:400])
            if "deadlock" not in done.stderr:
                raise SetUp("it failed for another reason")
            return True
        until("the catch-up", lambda: not fleet.rebuild(list(fleet.nodes), show=False).returncode)
        if CONTROL:
            fleet.start_coordinator()
        fleet.ready()
        fleet.settle()
    return False


main(case)
