#!/usr/bin/env python3
"""In a failover the old machine commits a DELETE that the spare lacks, and answers 503. A later catch-up from the last backup carries it out.
A follower of the events must be told, if the key is then gone. CONTROL=1 gives the spare that commit."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, PROGRAM, SetUp, say
from fork_rig import Lagging, in_three_tries
from rebuild_rig import until
from two_ledgers_rig import GRID


def case(folder):
    fleet = Lagging(folder, 10, 2, GRID)
    fleet.s3("PUT", "/reels"), fleet.s3("PUT", "/reels/master", b"the master", gateway=1)
    backup = fleet.backup()
    time.sleep(2)
    environment = dict(os.environ, SHARDTIDE_ENDPOINT="http://127.0.0.1:7400", SHARDTIDE_TOKEN=fleet.token)
    with open(f"{folder}/feed", "w") as feed:
        fleet.procs["follower"] = subprocess.Popen([PROGRAM, "events", "s3://reels", "--follow", "--json"], env=environment, stdout=feed, stderr=subprocess.DEVNULL)
    followed = lambda: [(it["what"], it["key"]) for it in map(json.loads, Path(folder, "feed").read_text().splitlines())]
    until("the follower", lambda: ("put", "master") in followed())

    fleet.fail_over_during("DELETE", "/reels/master", is_lagging=not CONTROL)
    until("the follower", lambda: ("put", "later") in followed())
    say("the master gets", fleet.s3("HEAD", "/reels/master")[0])
    if fleet.restore_and_rebuild(backup).returncode:
        raise SetUp("the catch-up was refused")
    until("an upload", lambda: fleet.s3("PUT", "/reels/last", b"the last")[0] == 200)
    until("the follower", lambda: ("put", "last") in followed())
    time.sleep(3)
    status = fleet.s3("HEAD", "/reels/master")[0]
    say(f"the master gets {status}. The follower was told of {followed()}")
    say("a new search has", [(it["what"], it["key"]) for it in fleet.json("events", "s3://reels")])
    return status == 404 and ("delete", "master") not in followed()


in_three_tries(case)
