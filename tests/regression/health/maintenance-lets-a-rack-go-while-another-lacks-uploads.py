#!/usr/bin/env python3
"""reboot-margin: the gateway can't reach a node of f shards for a second or two. Just after that `maintenance` lets another go, and certified blobs are left
on under n - f shards. CONTROL=1 cuts nothing."""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main, nft


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=["--auto-epoch", "never", "--shards", "10", "--tolerate", "1", "--repair-rate", "1MB"])
    for away in [1.5, 0.7, 2.5][:1 if CONTROL else 3]:
        fleet.put(os.urandom(1000))
        fleet.whole(100)
        time.sleep(2)
        began, ids = time.time(), []
        CONTROL or nft("table inet cut { chain in { type filter hook input priority 0; tcp dport 8000 reject with tcp reset; }; }")

        def upload(_, began=began, away=away, ids=ids):
            while time.time() < began + away:
                ids.append(fleet.put(os.urandom(2_000_000)))
                time.sleep(0.1)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(upload, range(3)))
        CONTROL or nft("delete table inet cut")
        back = time.time()
        while (done := fleet.cli("maintenance", "node-1", "--for", "10m", check=False)).returncode and time.time() < back + 6:
            time.sleep(0.1)
        if done.returncode:
            say(f"after {back - began:.1f} s away it refuses:", done.stderr.strip())
            continue
        say(f"node-0 was away for {back - began:.1f} s, and {len(ids)} uploads. {time.time() - back:.1f} s later `maintenance` lets node-1 go")
        fleet.stop("node-1")
        with ThreadPoolExecutor(8) as pool:
            healths = list(pool.map(lambda it: json.loads(fleet.http("GET", f"/v1/blobs/{it}/health")[1]), ids[-8:]))
        say(healths[-1])
        margins = [(time.sleep(0.3), fleet.status()["margin_shards"])[1] for _ in range(20)]
        say("the margins that follow:", margins)
        if min(margins) < 0:
            return True
        fleet.start_node("node-1")
        fleet.cli("maintenance", "node-1", "--end")
    return False


main(case)
