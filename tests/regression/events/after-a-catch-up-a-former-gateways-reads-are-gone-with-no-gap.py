#!/usr/bin/env python3
"""An editor downloads a master, and `reads` shows it. That gateway is then stopped cleanly, for good. The ledger is restored from
the last backup, and catches up. `reads` now shows neither the download nor a GAP. With CONTROL=1 the gateway stays."""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import SMALL, Fleet, main, until


def case(folder):
    os.environ["XDG_STATE_HOME"] = f"{folder}/state"
    fleet = Fleet(folder, 10, 2, SMALL)
    fleet.s3("PUT", "/reels")
    fleet.s3("PUT", "/reels/master.mov", b"the final cut")
    ada = fleet.cli("token", "create", "ada", "--role", "read").stdout.strip()
    time.sleep(2)
    backup = fleet.backup()
    until("the download", lambda: fleet.s3("GET", "/reels/master.mov", token=ada, gateway=1)[0] == 200)
    search = lambda: fleet.cli("reads", "s3://reels/", "--since", "1d").stdout
    until("the read to be saved", lambda: "ada" in search(), 45)
    say("before:", search().strip())
    if not CONTROL:
        fleet.stop("gateway-1", how=signal.SIGTERM)
        fleet.gateways = 1
    fleet.put(b"a later upload")
    fleet.stop("coordinator")
    fleet.restore(backup)
    if fleet.rebuild(list(fleet.nodes)).returncode:
        raise SetUp("the catch-up was refused")
    fleet.start_coordinator()
    fleet.ready()
    until("a search", lambda: [search()])
    end = time.time() + 70
    while time.time() < end and not any(it in search() for it in ("ada", "GAP")):
        time.sleep(1)
    say("after:", repr(found := search()))
    return "ada" not in found and "GAP" not in found


main(case)
