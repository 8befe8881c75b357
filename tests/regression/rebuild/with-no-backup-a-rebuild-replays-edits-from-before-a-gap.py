#!/usr/bin/env python3
"""A cluster that is older than the record of edits. One node has had no part in it since its first days, and keeps its last rows for
ever. Keys are overwritten and deleted, and the grace is set back from 0, after that and over 31 days before the ledger is lost.
A rebuild with no backup is to bring back "only what the last 30 days' edits made". So it must not serve the overwritten bytes.

The one thing that is not an operator's own: 40 days of running are stood for by moving the stopped ledger's clock on.

CONTROL=1 leaves that node out."""
import os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main, until


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--auto-epoch", "never", "--shards", "4", "--tolerate", "1", "--stripe-size", "1MB", "--delete-after", "1s"])
    fleet.s3("PUT", "/reels")
    fleet.s3("PUT", "/reels/film", b"the draft")
    fleet.s3("PUT", "/reels/drafts/1", b"the draft")
    fleet.s3("PUT", "/reels/withdrawn", b"the draft")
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
    until("an edit", lambda: fleet.s3("PUT", "/reels/recent", b"recent")[0] == 200)
    time.sleep(3)
    gone = ["node-1", "node-2", "node-3", "node-4"]
    fleet.replace(gone)
    time.sleep(2)

    fleet.stop_all()
    fleet.restore(None)
    names = [it for it in reversed(fleet.nodes) if it not in gone and not (CONTROL and it == "node-0")]
    fleet.start_nodes(names)
    if fleet.rebuild_as_advised(names, "--abandon-edits").returncode:
        return True
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
    fleet.ready()
    answers = {key: fleet.s3("GET", f"/reels/{key}")[:2] for key in ("film", "withdrawn", "recent")}
    retention = fleet.cli("retention").stdout.strip()
    say({key: (status, body[:10]) for key, (status, body) in answers.items()}, retention)
    return answers["film"] == (200, b"the draft") or answers["withdrawn"][0] == 200


main(case)
