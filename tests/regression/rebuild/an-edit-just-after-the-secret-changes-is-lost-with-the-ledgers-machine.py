#!/usr/bin/env python3
"""The join secret is being changed, and the coordinator has just restarted for step 2. It confirms a master. A moment later its
machine is lost, with the ledger and the new secret. No node has failed, and there is a backup, the old secret and a recovery key.
Yet the rebuild is refused, and with --abandon-edits the master's name is gone. With CONTROL=1 the machine lasts 5 s longer."""
import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import SMALL, Fleet, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL)
    recovery = fleet.cli("key", "recovery", "--secret-file", fleet.secret, "--coordinators", fleet.COORDINATOR).stdout.strip()
    fleet.s3("PUT", "/reels")

    def new_secret(name):
        fleet.cli("secret", f"{folder}/{name}")
        return Path(f"{folder}/{name}").read_text().strip()

    def start_nodes_with(*lines):
        fleet.stop_all(signal.SIGTERM)
        Path(fleet.secret).write_text("\n".join(lines))
        for name in fleet.nodes:
            fleet.cli("secret", "node", name, f"{fleet.data(name)}.secret", "--secret-file", fleet.secret, "--renew")
        fleet.start_nodes(list(fleet.nodes))

    old, new = Path(fleet.secret).read_text().strip(), new_secret("new")
    start_nodes_with(old, new)
    fleet.start_control()
    fleet.ready()
    fleet.whole()
    time.sleep(3)
    backup = fleet.backup()

    say("step 2 begins, with the coordinator")
    Path(fleet.secret).write_text(f"{new}\n{old}")
    fleet.stop("coordinator", how=signal.SIGTERM)
    fleet.start_coordinator()
    master = os.urandom(1000)
    until("the upload", lambda: fleet.s3("PUT", "/reels/master.mov", master)[0] == 200)
    time.sleep(5 if CONTROL else 0)
    fleet.stop("coordinator")
    say("the master was confirmed, and the coordinator's machine is lost")
    time.sleep(5)

    start_nodes_with(new_secret("third"), recovery, old)
    fleet.restore(backup)
    flags = rebuild_abandoning(fleet, list(fleet.nodes))
    fleet.start_control()
    fleet.token, fleet.keys = until("a token", lambda: fleet.token_by_secret("admin-2")), {}
    fleet.ready()
    status, body, _ = until("an answer", lambda: (it := fleet.s3("GET", "/reels/master.mov"))[0] != 503 and it)
    say("the rebuild took", flags or "no flag", "and the master gets", status)
    return bool(flags) or (status, body) != (200, master)


main(case)
