#!/usr/bin/env python3
"""Edits that widen tokens and groups get 503 in a failover. The admin then sets each as it was, which exits with 0. A later catch-up from the
last backup must leave them so. CONTROL=1 gives the spare the old machine's last commits."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from fork_rig import Lagging, in_three_tries
from rebuild_rig import until
from two_ledgers_rig import GRID

NAMES = [f"vendor-{n}" for n in range(10)]


def case(folder):
    fleet, pool, calls = Lagging(folder, 10, 2, GRID), ThreadPoolExecutor(40), []
    fleet.s3("PUT", "/reels"), fleet.s3("PUT", "/reels/master", b"the master", gateway=1)
    tokens = {it: fleet.cli("token", "create", it, "--role", "read").stdout.strip() for it in NAMES}
    [fleet.cli("group", "set", it, "--allow", "read:reels") for it in NAMES]
    backup = fleet.backup()
    time.sleep(3)

    # An edit takes several slow commits, so each begins one later. The link goes during the last of one of them.
    headers, lock = {"Authorization": f"Bearer {fleet.token}", "Content-Type": "application/json"}, fleet.slow_commit()
    for name in NAMES:
        lock.rollback(), time.sleep(0.004), lock.execute("BEGIN IMMEDIATE")
        calls.append(pool.submit(fleet.request, 7402, "PATCH", f"/v1/tokens/{name}", json.dumps({"role": "admin"}), headers))
        calls.append(pool.submit(fleet.request, 7402, "PUT", f"/v1/groups/{name}", json.dumps({"permits": ["write:*"]}), headers))
        time.sleep(0.1)
    say("the edits get", fleet.fail_over_with(lock, calls, is_lagging=not CONTROL))

    for name in NAMES:
        fleet.cli("token", "edit", name, "--role", "read"), fleet.cli("group", "set", name, "--allow", "read:reels")
    say("`token edit --role read` and `group set --allow read:reels` have exited with 0 for each")

    def wider():
        roles = [(it["name"], it["role"]) for it in json.loads(fleet.http("GET", "/v1/tokens")[1]) if it["name"] in NAMES and it["role"] != "read"]
        return roles + [(it["name"], it["permits"]) for it in json.loads(fleet.http("GET", "/v1/groups")[1]) if it["permits"] != ["read:reels"]]

    if wider() or fleet.restore_and_rebuild(backup).returncode:
        raise SetUp(f"the catch-up was refused, or came too late: {wider()}")
    until("an upload", lambda: fleet.s3("PUT", "/reels/last", b"the last")[0] == 200)
    time.sleep(2)
    for name, rights in wider():
        say(f"WRONG: {name} has {rights}" + (f", and its DELETE of the master gets {fleet.s3('DELETE', '/reels/master', token=tokens[name])[0]}" if rights == "admin" else ""))
    return wider()


in_three_tries(case)
