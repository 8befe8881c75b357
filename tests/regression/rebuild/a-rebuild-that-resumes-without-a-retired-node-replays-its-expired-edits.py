#!/usr/bin/env python3
"""A route round the fix of manual-2. There is no backup. A node that retired 40 days ago dies while the rebuild collects the edits, and the operator
leaves it out, as told. The rebuild must not serve overwritten bytes. The 40 days are stood for by moving the stopped ledger's clock on, and a slow disk
for the hours that collecting takes at full size. CONTROL=1 has that node die before the first run."""
import os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import FaultyDisk, Fleet, main, until


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--auto-epoch", "never", "--shards", "4", "--tolerate", "1", "--stripe-size", "1MB", "--delete-after", "1s"])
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
    fleet.s3("PUT", "/reels/other", b"other")

    say("40 days pass")
    fleet.stop("coordinator", how=signal.SIGTERM)
    subprocess.run(["sqlite3", f"{folder}/ledger/ledger.db", "UPDATE head SET clock_ms = clock_ms + 40 * 86400000"], check=True)
    fleet.stop_all()
    fleet.start_nodes(fleet.nodes)
    fleet.start_control()
    fleet.ready()
    fleet.s3("PUT", "/reels/newer", b"newer")
    time.sleep(3)
    # The holders change, as they do in a month.
    names = [it for it in fleet.nodes if it != "node-0"]
    for name in names:
        fleet.wipe(name)
        fleet.start_node(name, wait=True)
        time.sleep(3)
        fleet.whole()
    time.sleep(2)

    fleet.stop_all()
    fleet.restore(None)
    disk = FaultyDisk(fleet, fleet.data("node-0"))
    fleet.start_nodes(fleet.nodes)
    time.sleep(1)
    disk.set("slow", 50_000)
    CONTROL and fleet.stop("node-0")
    first = subprocess.Popen(fleet.rebuild_command(fleet.nodes), stderr=subprocess.PIPE, text=True)
    has_rows = ["sqlite3", "-readonly", f"{folder}/ledger/ledger.db", "SELECT count(*) > 0 FROM found_edits"]
    CONTROL or until("the collecting", lambda: subprocess.run(has_rows, capture_output=True).stdout == b"1\n", 30)
    fleet.stop("node-0")
    say("the first run:", first.communicate(timeout=60)[1].strip())
    if not first.returncode or fleet.rebuild_as_advised(names, "--abandon-edits").returncode:
        raise SetUp("the first run was to fail, and the second to pass")
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
    fleet.ready()
    answers = {key: fleet.s3("GET", f"/reels/{key}")[:2] for key in ("film", "withdrawn")}
    say({key: (status, body[:10]) for key, (status, body) in answers.items()}, fleet.cli("retention").stdout.strip())
    return answers["film"] == (200, b"the draft") or answers["withdrawn"][0] == 200


main(case)
