#!/usr/bin/env python3
"""manual-2 again, in a quiet cluster whose oldest row that has not expired is a retirement. A rebuild with no backup must not serve overwritten bytes.
40 days of running are stood for by moving the stopped ledger's clock on. CONTROL=1 has a put for that row."""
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
    CONTROL or fleet.replace(["node-1"])

    say("40 days pass")
    fleet.stop("coordinator", how=signal.SIGTERM)
    subprocess.run(["sqlite3", f"{folder}/ledger/ledger.db", "UPDATE head SET clock_ms = clock_ms + 40 * 86400000"], check=True)
    fleet.stop_all()
    fleet.start_nodes(fleet.nodes)
    fleet.start_control()
    fleet.ready()
    time.sleep(3)
    # Nobody edits any more. Disks are replaced, one at a time.
    gone = [] if CONTROL else ["node-1"]
    for name in set(fleet.nodes) - {"node-0", *gone}:
        fleet.wipe(name)
        fleet.start_node(name, wait=True)
        time.sleep(3)
        fleet.whole()
    time.sleep(2)

    fleet.stop_all()
    fleet.restore(None)
    names = [it for it in reversed(fleet.nodes) if it not in gone]
    fleet.start_nodes(names)
    if fleet.rebuild_as_advised(names, "--abandon-edits").returncode:
        return True
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("admin-2"))
    fleet.ready()
    answers = {key: fleet.s3("GET", f"/reels/{key}")[:2] for key in ("film", "withdrawn")}
    retention = fleet.cli("retention").stdout.strip()
    say({key: (status, body[:10]) for key, (status, body) in answers.items()}, retention)
    return answers["film"] == (200, b"the draft") or answers["withdrawn"][0] == 200


main(case)
