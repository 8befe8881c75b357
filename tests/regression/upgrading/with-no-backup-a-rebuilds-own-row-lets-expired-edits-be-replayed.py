#!/usr/bin/env python3
"""What the fix of fourth-5 left. A cluster that d0dc5ecb (in $OLD_SHARDTIDE) has once rebuilt is upgraded, which writes a row that lists the tokens,
and is then quiet. A rebuild with no backup must not serve overwritten bytes. Days of running are stood for by moving the stopped ledger's clock on.

CONTROL=1 has a put just before that row."""
import os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, say
from rebuild_rig import Fleet, main, until


def restart(fleet, names, between=lambda: None):
    fleet.stop_all()
    fleet.start_nodes(names)
    between()
    fleet.start_control()
    fleet.ready()


def let_pass(fleet, days):
    say(days, "days pass")
    fleet.stop("coordinator", how=signal.SIGTERM)
    subprocess.run(["sqlite3", f"{fleet.dir}/ledger/ledger.db", f"UPDATE head SET clock_ms = clock_ms + {days} * 86400000"], check=True)
    restart(fleet, fleet.nodes)


def case(folder):
    flags = ["--auto-epoch", "never", "--shards", "4", "--tolerate", "1", "--stripe-size", "1MB", "--delete-after", "1s"]
    fleet = Fleet(folder, 4, 1, flags, program=OLD)
    restart(fleet, fleet.nodes, lambda: fleet.rebuild(fleet.nodes, show=False))
    fleet.settle()
    fleet.s3("PUT", "/reels")
    for key in "film", "drafts/1", "withdrawn":
        fleet.s3("PUT", f"/reels/{key}", b"the draft")
    fleet.cli("retention", "--grace", "0s")
    time.sleep(6)
    fleet.replace(["node-0"])
    time.sleep(2)
    fleet.cli("retention", "--grace", "30d")
    fleet.s3("PUT", "/reels/film", b"the master")
    fleet.s3("DELETE", "/reels/withdrawn")

    let_pass(fleet, 20)
    CONTROL and fleet.s3("PUT", "/reels/earlier", b"earlier")
    say("the upgrade")
    fleet.program = PROGRAM
    restart(fleet, fleet.nodes)
    time.sleep(4)
    fleet.s3("PUT", "/reels/other", b"other")
    let_pass(fleet, 15)
    time.sleep(3)
    # Nobody edits any more. Disks are replaced, one at a time.
    for name in set(fleet.nodes) - {"node-0"}:
        fleet.wipe(name)
        fleet.start_node(name, wait=True)
        time.sleep(3)
        fleet.whole()
    time.sleep(2)

    fleet.stop_all()
    fleet.restore(None)
    fleet.start_nodes(fleet.nodes)
    if fleet.rebuild_as_advised(fleet.nodes).returncode:
        return True
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
    fleet.ready()
    answers = {key: fleet.s3("GET", f"/reels/{key}")[:2] for key in ("film", "withdrawn")}
    say({key: (status, body[:10]) for key, (status, body) in answers.items()}, fleet.cli("retention").stdout.strip())
    return answers["film"] == (200, b"the draft") or answers["withdrawn"][0] == 200


main(case)
