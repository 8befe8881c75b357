#!/usr/bin/env python3
"""An upgrade from 0.2.0 is not finished, and the coordinator's clock is 40 s fast. The gateway and the nodes outvote it.

An editor deletes a withdrawn cut. Five seconds later a job deletes a master. `undelete --since` a date between the two must bring
back the master alone. OLD_SHARDTIDE is the program of a807bacb. CONTROL=1 leaves the clock right.
"""

import sys
import time
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import outage_rig
from base import CONTROL, OLD, PROGRAM, give_up, isolate, say, verdict
from clock_rig import Clock

isolate()
outage_rig.PROGRAM = OLD or give_up("set OLD_SHARDTIDE")
clock = Clock(monotonic=False)
cluster = outage_rig.Cluster(gateways=1, flags=["--shards", "20", "--tolerate", "2"], wrap={"c0": clock.wrap})
outage_rig.PROGRAM = PROGRAM
for name in "c0", "g0":
    cluster.kill(name)
    cluster.commands[name][0] = PROGRAM
    cluster.start(name)
outage_rig.until(lambda: cluster.http(0, "GET", "/readyz").ok, 60) or give_up("the gateway is not ready")
cluster.s3(0, "PUT", "/reels").ok or give_up("no bucket")
for key in "withdrawn", "master":
    cluster.s3(0, "PUT", f"/reels/{key}", key.encode()).ok or give_up("a put failed")
clock.set(0 if CONTROL else 40)
time.sleep(5)

cluster.s3(0, "DELETE", "/reels/withdrawn").ok or give_up("a delete failed")
time.sleep(5)
since = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
cluster.s3(0, "DELETE", "/reels/master").ok or give_up("a delete failed")
say("events:", cluster.cli("events", "--since", "1m").stdout)
done = cluster.cli("undelete", "s3://reels", "--since", since, "--yes")
say(f"undelete --since {since} exits with {done.returncode}:", done.stdout, done.stderr)
cluster.s3(0, "GET", "/reels/master").ok or give_up("the master is not back")
verdict(["a cut that was deleted before the date is back"] * cluster.s3(0, "GET", "/reels/withdrawn").ok)
