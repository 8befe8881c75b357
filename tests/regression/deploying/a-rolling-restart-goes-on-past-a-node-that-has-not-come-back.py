#!/usr/bin/env python3
"""`dead-after` is 5m, as in docs/operating.md. In a rolling restart a node is stopped with SIGTERM, and is not back 25 s later. `nodes` has it as
active and ready, the margin is whole, and `maintenance` lets the next one go. Then uploads get 503, while `status` says that one more node can
fail. With the default of 10 s, which CONTROL=1 keeps, the same holds for those 10 s only."""

import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main
from packaged_rig import Fleet


def case(site):
    fleet = Fleet(site, {"db1": "ledger coordinator", "g1": "gateway"} | {f"s{it}": "node" for it in range(10)}).found()
    if not CONTROL:
        site.cli("settings", "dead-after", "5m")
    site.cli("maintenance", "--machine", fleet.ip("s0"))
    fleet.down("s0")
    for _ in range(25):
        site.put(os.urandom(1000))
        time.sleep(1)
    unready = [it["name"] for it in json.loads(site.cli("nodes", "--unready", "--json").stdout)]
    say(f"s0 has been away for 25 s and 25 uploads. Unready: {unready}; the margin is {site.status()['margin_shards']}")
    if unready:
        return False
    site.cli("maintenance", "--machine", fleet.ip("s0"), "--end")
    if site.cli("maintenance", "--machine", fleet.ip("s1"), check=False).returncode:
        return False
    fleet.down("s1")
    status = site.timed("PUT", "/v1/blobs", os.urandom(1000))[0]
    time.sleep(10)
    say(f"maintenance has let s1 go too, and an upload gets {status}. Status: {site.cli('status').stdout.splitlines()[0]}")
    return status != 201


main(case)
