#!/usr/bin/env python3
"""Another program fills the disk of the ledger's primary. Both standbys have room, so one must take over, and uploads must go on.
CONTROL=1 fills the third server's disk instead."""

import base64
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from counting_load import Load
from machines import main
from packaged_rig import within
from sick_ledger_rig import longest_gap, missing, roles, start, told


def age_etcd(fleet):
    """After its first hourly compaction etcd reuses the pages of its file, and needs no more disk. This brings that forward."""
    key = base64.b64encode(b"/ageing").decode()
    for _ in range(300):
        fleet.etcd("db1", "kv/put", {"key": key, "value": base64.b64encode(os.urandom(2000)).decode()})
    revision = fleet.etcd("db1", "kv/deleterange", {"key": key})["header"]["revision"]
    fleet.etcd("db1", "kv/compaction", {"revision": revision, "physical": True})
    time.sleep(2)


def case(site):
    fleet = start(site, disks="700M")
    age_etcd(fleet)
    load = Load(site, pause=0.1)
    primary, standby, third = fleet.settled()
    other = fleet.data(third if CONTROL else primary) / "other"
    filler = subprocess.Popen(["sh", "-c", f"for _ in $(seq 600); do cat /dev/zero >>{other} 2>/dev/null; sleep 0.2; done"])
    began = time.time()
    time.sleep(75)
    gap = longest_gap(load, began)
    say(f"the longest time with no upload is {gap:.0f} s:", roles(fleet, standby))
    say(*list(load.failures(began))[:2])
    say("status:", told(site), "| /readyz:", *site.http("GET", "/readyz")[:2])
    filler.kill()
    filler.wait()
    time.sleep(0.5)
    other.unlink()
    load.stop()
    return gap > 45 or load.wrong or not within(30, lambda: not missing(load))


main(case)
