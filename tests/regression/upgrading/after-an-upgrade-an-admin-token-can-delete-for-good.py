#!/usr/bin/env python3
"""A cluster of b7cba580 ($OLD_SHARDTIDE) is upgraded with a full stop. An admin's token then deletes an object and sets the grace to 0. Either the
object must still come back, or `status` must have warned that least-grace is 0. CONTROL=1 founds the cluster with the new program."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, OLD, PROGRAM, ByHand, say, verdict

fleet = ByHand(PROGRAM if CONTROL else OLD)
fleet.restart(PROGRAM)
say("least-grace is", fleet.run("settings", "least-grace").stdout.strip())
say("status warns of that:", has_warned := "least-grace" in fleet.run("status").stdout)
s3 = fleet.client()
s3.must("PUT", "/reels")
blob = s3.must("PUT", "/reels/master", b"the only master").headers["x-shardtide-content-id"]
s3.must("DELETE", "/reels/master")
say("retention --grace 0s exits with", fleet.run("retention", "--grace", "0s").returncode)
time.sleep(4)
fleet.must("retention", "--grace", "7d")
say("undelete:", fleet.must("undelete", "s3://reels", "--yes").splitlines()[-1], "; by its ID:", fleet.api("GET", "/v1/blobs/" + blob).status)
verdict(["a token has deleted it for good within seconds"] * (s3("GET", "/reels/master").status != 200 and not has_warned))
