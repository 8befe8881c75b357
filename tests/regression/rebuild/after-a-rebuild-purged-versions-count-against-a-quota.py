#!/usr/bin/env python3
"""A bucket is filled and emptied a few times after the backup, and each grace ends. After the catch-up `usage` counts the purged bytes
as hidden, and the empty bucket refuses every upload. CONTROL=1 takes the backup after the purges."""

import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import SMALL, Fleet, main, until
from restore_rig import catch_up, must


def usage(fleet, name):
    return next(it for it in json.loads(fleet.cli("usage", name, "--json").stdout)["accounts"])


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL)
    must(fleet.s3("PUT", "/scratch"))
    fleet.cli("quota", "set", "scratch", "1MB")
    fleet.cli("retention", "--grace", "20s")
    backup, ids = fleet.backup(), []
    for turn in range(2):
        for key in "a", "b":
            headers = must(fleet.s3("PUT", f"/scratch/{turn}-{key}", os.urandom(900_000)))[2]
            ids.append({name.lower(): value for name, value in headers.items()}["x-shardtide-content-id"])
            must(fleet.s3("DELETE", f"/scratch/{turn}-{key}"))
        until("the grace to end", lambda: all(fleet.get(it)[0] == 410 for it in ids) and not usage(fleet, "scratch")["hidden"]["bytes"], 90)
    must(fleet.s3("PUT", "/another-bucket"))
    say("before:", usage(fleet, "scratch"))
    if CONTROL:
        time.sleep(5)
        backup = fleet.backup()
        must(fleet.s3("PUT", "/a-third-bucket"))

    catch_up(fleet, backup)
    time.sleep(5)
    hidden = usage(fleet, "scratch")["hidden"]
    say("after: hidden", hidden, "and their blobs answer", [fleet.get(it)[0] for it in ids])
    say("undelete:", fleet.cli("undelete", "s3://scratch", "--dry-run", check=False).stderr.strip())
    status, body, _ = fleet.s3("PUT", "/scratch/new", os.urandom(1000))
    say("a put of 1 kB into the empty bucket:", status, body[:300])
    return hidden["bytes"] > 0 or status != 200


main(case)
