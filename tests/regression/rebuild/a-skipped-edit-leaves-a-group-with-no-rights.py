#!/usr/bin/env python3
"""Edits that narrow groups get 503 in a failover. The admin widens each instead, which exits with 0. After a later catch-up from the last backup
the members must have those rights. CONTROL=1 gives the spare the old machine's last commits."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from fork_rig import POOL, Lagging, Missed, api, main
from rebuild_rig import until
from two_ledgers_rig import GRID

NAMES = [f"crew-{n}" for n in range(10)]


def case(folder):
    fleet, calls = Lagging(folder, 10, 2, GRID), []
    for bucket in "reels", "stills":
        fleet.s3("PUT", f"/{bucket}"), fleet.s3("PUT", f"/{bucket}/master", b"the master", gateway=1)
    [fleet.cli("group", "set", it, "--allow", "write:reels") for it in NAMES]
    tokens = {it: fleet.cli("token", "create", f"editor-of-{it}", "--group", it).stdout.strip() for it in NAMES}
    backup = fleet.backup()
    time.sleep(3)

    # An edit takes several slow commits, so each begins one later. The link goes during the last of one of them.
    lock = fleet.slow_commit()
    for name in NAMES:
        lock.rollback(), time.sleep(0.004), lock.execute("BEGIN IMMEDIATE")
        calls.append(POOL.submit(api, fleet, "PUT", f"/v1/groups/{name}", {"permits": ["read:reels"]}, gateway=1))
        time.sleep(0.1)
    statuses = fleet.fail_over_with(lock, calls, is_lagging=not CONTROL)
    say("the edits to `read:reels` get", statuses)

    [fleet.cli("group", "set", it, "--allow", "write:reels", "--allow", "write:stills") for it in NAMES]
    say("`group set --allow write:reels --allow write:stills` has exited with 0 for each")
    fleet.stop("gateway-0"), fleet.start_gateway(0)
    until("the gateway", lambda: fleet.s3("GET", "/reels/master")[0] == 200)
    refused = lambda: {it: status for it in NAMES if (status := fleet.s3("GET", "/reels/master", token=tokens[it])[0]) != 200}
    if refused() or fleet.restore_and_rebuild(backup).returncode:
        raise SetUp(f"the catch-up was refused, or came too late: {refused()}")
    until("an upload", lambda: fleet.s3("PUT", "/reels/last", b"the last")[0] == 200)
    time.sleep(2)
    if not (wrong := refused()):
        raise Missed("every editor can read")
    groups = [it for it in json.loads(api(fleet, "GET", "/v1/groups")[1]) if it["name"] in wrong]
    say(f"WRONG: a read by their editors gets {wrong}. The groups are {groups}")
    return True


main(case)
