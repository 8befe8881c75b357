#!/usr/bin/env python3
"""The ledger's machine fails just after `key recovery` has printed a key, and returns with its disk of a moment before. Nobody notices, and once the
nodes have been replaced that key opens nothing. CONTROL=1 saves one blob between the command and the failure, so that the ledger's loss is noticed."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from keys_rig import Keyed
from rebuild_rig import SMALL, main, until


def case(folder):
    fleet = Keyed(folder, nodes=10, flags=SMALL)
    id = fleet.put(data := os.urandom(2_000_000))
    for _ in range(4):
        time.sleep(2)
        earlier = fleet.backup()
        recovery_key = fleet.key("recovery").stdout.strip()
        if CONTROL:
            fleet.put(b"one more")
        fleet.stop("coordinator")
        fleet.restore(earlier)
        fleet.start_coordinator()
        time.sleep(6)
        if fleet.http("PUT", "/v1/blobs", os.urandom(100))[0] == 201:
            say("the ledger has gone back, and the cluster takes uploads. Warnings:", fleet.status()["warnings"])
            break
        say("the cluster has noticed, so the ledger is rebuilt")
        if fleet.rebuild(list(fleet.nodes), show=False).returncode:
            raise SetUp("the rebuild was refused")
        fleet.ready()
        fleet.whole()
        if CONTROL:
            break
    say("`key list`:", fleet.key_list()["keys"])
    fleet.replace_all()
    say("every node is replaced. Now the join secret is lost, and the manual's steps follow")
    fleet.stop_all()
    fleet.write_secret(fleet.new_secret(), recovery_key)
    fleet.start_nodes(list(fleet.nodes))
    fleet.start_control()
    try:
        until("the blob", lambda: fleet.get(id) == (200, data), 20)
        return False
    except SetUp:
        say("the coordinator says:", fleet.log("coordinator").splitlines()[-1][:200])
    fleet.stop("coordinator", "gateway-0")
    fleet.restore()
    if fleet.rebuild(list(fleet.nodes)).returncode:
        return True
    fleet.start_control()
    fleet.ready()
    return fleet.get(id) != (200, data)


main(case)
