#!/usr/bin/env python3
"""An operator checks that a backup is good: a copy of it gets a coordinator of its own, which no node and no gateway knows of, and
a token is made there as docs/ledger.md's step 5 says. The live cluster, whose ledger nobody has touched, must go on serving.

CONTROL=1 starts that coordinator too, but makes no token."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, SMALL, main


def case(folder):
    fleet = Fleet(folder, 10, 1, SMALL)
    fleet.s3("PUT", "/reels")
    fleet.s3("PUT", "/reels/a", b"a master")
    backup = fleet.backup()
    time.sleep(1)
    fleet.put(b"later")
    fleet.spawn("trial", "coordinator", "--ledger", f"sqlite://{backup}", "--listen", "127.0.0.1:7411", "--secret-file", fleet.secret, "--name", "trial")
    time.sleep(2)
    if not CONTROL:
        made = fleet.cli("token", "create", "trial", "--role", "admin", "--secret-file", fleet.secret, "--coordinators", "127.0.0.1:7411", check=False)
        say("token create, on the copy: exit", made.returncode, made.stderr.strip())
    fleet.stop("trial")
    time.sleep(3)
    say("the copy's coordinator is stopped, and the whole live cluster is restarted")
    fleet.stop_all(signal.SIGTERM)
    fleet.start_nodes(fleet.nodes)
    fleet.start_control()
    try:
        fleet.ready(12)
    except SetUp:
        pass
    answers = [fleet.http("PUT", "/v1/blobs", b"new")[:2], fleet.s3("GET", "/reels/a")[:2] if fleet.keys else None]
    say("an upload and a read get", answers)
    return [it[0] for it in answers] != [201, 200]


main(case)
