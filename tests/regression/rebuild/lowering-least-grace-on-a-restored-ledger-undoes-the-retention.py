#!/usr/bin/env python3
"""After the backup, an admin sets `retention --grace 90d --abandon-after 60d` and `least-grace 30d`, and both are confirmed.
The backup is restored, and its coordinator starts before any node. `settings least-grace 14d --secret-file`, which is how that
setting is lowered, is taken by the restored ledger. After the rebuild the grace is 14 days, and abandon-after is the backup's.

CONTROL=1 gives the same command just before the ledger is lost."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main
from two_ledgers_rig import GRID, rebuild, serve


def lower(fleet):
    done = fleet.cli("settings", "least-grace", "14d", "--secret-file", fleet.secret, "--coordinators", fleet.COORDINATOR, check=False)
    say(f"settings least-grace 14d: exit {done.returncode}:", done.stdout.strip(), done.stderr.strip())


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    fleet.put(b"a master")
    time.sleep(3)
    backup = fleet.backup()
    fleet.cli("retention", "--grace", "90d", "--abandon-after", "60d")
    fleet.cli("settings", "least-grace", "30d")
    before = fleet.cli("retention").stdout.split()
    say("confirmed:", *before)
    if CONTROL:
        lower(fleet)

    fleet.stop_all()
    fleet.restore(backup)
    fleet.start_coordinator()
    time.sleep(1)
    if not CONTROL:
        lower(fleet)
    fleet.stop_all()
    fleet.start_nodes(list(fleet.nodes))
    rebuild(fleet)
    serve(fleet)
    after = fleet.cli("retention").stdout.split()
    say("after the rebuild:", *after)
    return after != before


main(case)
