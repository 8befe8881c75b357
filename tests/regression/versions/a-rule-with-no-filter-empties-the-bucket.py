#!/usr/bin/env python3
"""A rule for `Expiration` that has lost its filter is `MalformedXML` in S3. Here it gets 200, and deletes every object. Three days are stood for by moving the clocks.
CONTROL=1 gives it its filter."""

import os
import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
import s3_rig
from token_rig import CONTROL, Cluster, attempt, give_up, say, verdict


def pass_days(cluster, days):
    """Starts the cluster again with every clock that far ahead. The ledger's own stands still while it is down, so that is moved too."""
    cluster.must("local", "down", "--dir", cluster.dir)
    with sqlite3.connect(cluster.dir + "/ledger/ledger.db") as ledger:
        ledger.execute("UPDATE head SET clock_ms = clock_ms + ?", [days * 86_400_000])
    ledger.close()
    os.environ |= s3_rig.clock(f"+{days}d")
    cluster.must("local", "up", "--dir", cluster.dir, "--detach")


cluster = Cluster()
s3 = cluster.boto()
s3.create_bucket(Bucket="reels")
for key in "tmp/render.mov", "masters/film.mov":
    s3.put_object(Bucket="reels", Key=key, Body=key.encode())
rule = {"ID": "clean tmp", "Status": "Enabled", "Expiration": {"Days": 1}} | ({"Filter": {"Prefix": "tmp/"}} if CONTROL else {})
answer = attempt(s3.put_bucket_lifecycle_configuration, Bucket="reels", LifecycleConfiguration={"Rules": [rule]})
if isinstance(answer, str):
    say(answer)
    give_up("a sound rule is refused") if CONTROL else verdict([])


def has_gone(folder):
    return "no key begins with" in cluster.run("ls", "s3://reels/" + folder).stderr


pass_days(cluster, 3)
for _ in range(60):
    if has_gone("tmp/"):
        break
    time.sleep(1)
else:
    give_up("the rule has not been applied")
time.sleep(2)
verdict(["a rule that S3 refuses has deleted masters/film.mov"] * has_gone("masters/"))
