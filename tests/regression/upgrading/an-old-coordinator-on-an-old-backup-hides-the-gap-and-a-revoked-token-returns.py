#!/usr/bin/env python3
"""A cluster of 6b9345b is backed up. Then it revokes a token, overwrites an object and saves another, and is
upgraded. Later that backup is restored, and a coordinator of 6b9345b runs on it for a moment, as in a try at going
back, or a check of the backup. It meets no node. The new rebuild then sees no gap, and says that it has every edit.

OLD_SHARDTIDE is 6b9345b. CONTROL=1 starts no coordinator on the backup."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, SetUp, say
from rebuild_rig import Fleet, SMALL, main


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL, program=OLD, own_secrets=False)
    nodes, revoked = list(fleet.nodes), fleet.cli("token", "create", "mallory", "--role", "admin").stdout.strip()
    fleet.s3("PUT", "/reels")
    fleet.s3("PUT", "/reels/cut", b"the first cut")
    backup = fleet.backup()
    fleet.cli("token", "revoke", "mallory")
    fleet.s3("PUT", "/reels/cut", b"the final cut")
    fleet.s3("PUT", "/reels/master", b"a master")

    fleet.stop_all(signal.SIGTERM)
    fleet.program = PROGRAM
    fleet.start_control()
    fleet.start_nodes(nodes)
    fleet.ready()
    fleet.put(b"after the upgrade")

    fleet.stop_all(signal.SIGTERM)
    fleet.restore(backup)
    if not CONTROL:
        fleet.programs = {"coordinator": OLD}
        fleet.start_coordinator()
        time.sleep(3)
        fleet.stop_all(signal.SIGTERM)
        fleet.programs = {}
    fleet.start_nodes(nodes)
    done = fleet.rebuild(nodes)
    if done.returncode:
        if "--abandon-edits" not in done.stderr:
            raise SetUp("it was refused for something else")
        return False
    fleet.start_control()
    fleet.ready()
    status = fleet.http("GET", "/v1/tokens", token=revoked)[0]
    say("the revoked token gets", status, "| the overwritten object:", fleet.s3("GET", "/reels/cut")[:2], "| the other:", fleet.s3("GET", "/reels/master")[0])
    return status == 200


main(case)
