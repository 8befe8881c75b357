#!/usr/bin/env python3
"""A token with a scope drops its hold by mistake, and the ledger is then restored and catches up. `restore` is refused within the grace.
CONTROL=1 leaves the restore of the ledger out."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import SMALL, Fleet, main
from restore_rig import catch_up, must


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL)
    must(fleet.s3("PUT", "/reels"))
    ada = fleet.cli("token", "create", "ada", "--scope", "reels").stdout.strip()
    data = os.urandom(5000)
    id = fleet.put(data, token=ada)
    fleet.cli("rm", id, token=ada)
    backup = fleet.backup()
    must(fleet.s3("PUT", "/reels/later", b"later"))
    if not CONTROL:
        catch_up(fleet, backup)
    say("stat:", fleet.json("stat", id)[0])
    done = fleet.cli("restore", id, token=ada, check=False)
    say("restore: exit", done.returncode, done.stderr.strip())
    return done.returncode != 0 or fleet.get(id, token=ada) != (200, data)


main(case)
