#!/usr/bin/env python3
"""The answer to the last request of `put --to`, for a file of over 24 MB, is lost. Another client reads that
object and overwrites it. The retry puts the older file back. CONTROL=1: the file has 1 MB."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from moving_rig import *
from relay import Relay

cluster, _ = site()
draft, seen = os.urandom(1_000_000 if CONTROL else 30_000_000), []
Path(cluster.work, "cut.mov").write_bytes(draft)


def meanwhile():
    seen.append(value(cluster, "cut.mov") == draft)
    seen.append(cluster.client()("PUT", "/reels/cut.mov", b"the newer cut").status)


is_naming = lambda data: data.startswith((b"POST /v1/buckets/reels/object ", b"PUT /v1/buckets/reels/object "))
Relay(9100, int(cluster.gateways[0].rsplit(":", 1)[1]), lose=is_naming, meanwhile=meanwhile)
run(cluster, "put", cluster.work + "/cut.mov", "--to", "s3://reels/cut.mov", "--endpoint", "http://127.0.0.1:9100")
seen == [True, 200] or give_up(f"the other client saw {seen}")
run(cluster, "events", "s3://reels/cut.mov")
verdict([] if value(cluster, "cut.mov") == b"the newer cut" else ["one put took effect twice, and undid a confirmed write"])
