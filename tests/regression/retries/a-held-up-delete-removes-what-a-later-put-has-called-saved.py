#!/usr/bin/env python3
"""A gateway's link to the coordinator holds a delete up, and the client gets 503. The editor then wants the file to stay,
and runs `shardtide put FILE --to` through another gateway, which exits with 0. The link recovers, and the file is gone.

CONTROL=1 puts the same bytes through S3 instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from clock_rig import Cluster, held_up, s3_clients
from outage_rig import Proxy
from s3_client import value


def put():
    done = cluster.cli("put", str(file), "--to", "s3://reels/", gateways=[1])
    done.returncode == 0 or give_up(done.stderr)
    say("put exits with 0:", done.stdout.strip())


isolate()
link = Proxy(7400, 7410)
cluster = Cluster(flags=["--code", "grid"], routes={"g0": "127.0.0.1:7400"})
(a, b), file = s3_clients(cluster), Path(cluster.dir, "cut")
file.write_bytes(b"a master")
put()
held_up(link, lambda: a("DELETE", "/reels/cut"))
b.must("PUT", "/reels/cut", b"a master") if CONTROL else put()
link.heal()
time.sleep(3)
found = value(b, "/reels/cut")
verdict([] if found == b"a master" else [f"the file gets {found}"])
