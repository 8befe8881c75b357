#!/usr/bin/env python3
"""F2's remainder: a file is taken down, and the backup has that. The ledger and over f shards are lost, so the rebuild holds every blob, and any reader gets the file.
CONTROL=1 loses only f shards."""

import os
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, until


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=["--auto-epoch", "never", "--shards", "20", "--tolerate", "4"])
    reader = fleet.cli("token", "create", "reader", "--role", "read").stdout.strip()
    kept, id = fleet.put(b"another file"), fleet.put(data := os.urandom(2_000_000))
    fleet.cli("rm", "--all", id)
    time.sleep(3)
    if fleet.get(id, token=reader)[0] != 410:
        raise SetUp("the takedown is not in force")
    backup = fleet.backup()
    fleet.stop_all()
    fleet.restore(backup)
    left = list(fleet.nodes)[2 if CONTROL else 3:]
    fleet.start_nodes(left)
    done = fleet.rebuild(left, "--scan")
    asked = re.search(r"--abandon-volumes [\d,]+", done.stderr)
    if done.returncode and fleet.rebuild_as_advised(left, "--scan", *asked[0].split()).returncode:
        raise SetUp("the rebuild was refused")
    fleet.start_control()
    until("another blob", lambda: fleet.get(kept, token=reader)[0] == 200)
    status, body = fleet.get(id, token=reader)
    say("a reader got 410, and now gets", status)
    return body == data


main(case)
