#!/usr/bin/env python3
"""Under load, a firewall drops only PostgreSQL's port on the primary. Its Patroni keeps the lead, so nothing is saved, though two machines are well.

CONTROL=1 cuts that port on the synchronous standby.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from counting_load import Load
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site).found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    load = Load(site, pause=0.2)
    until("some blobs", lambda: len(load.blobs) > 10)
    machine, began = site.machines[fleet.settled()[1 if CONTROL else 0]], time.time()
    machine.filter("tcp dport 7411 drop\ntcp sport 7411 drop")
    is_back = within(90, lambda: fleet.write("/reels/meanwhile", b"a master") == 200)
    say(f"after {time.time() - began:.0f} s uploads", "work" if is_back else "fail", fleet.members())
    machine.filter()
    is_whole = within(1, lambda: fleet.settled(90))
    load.stop()
    is_missing = any(load.download(0, "g1", it)[0] != 200 for it in load.blobs)
    return not (is_back and is_whole) or load.wrong or is_missing or site.s3("GET", "/reels/meanwhile")[1] != b"a master"


main(case)
