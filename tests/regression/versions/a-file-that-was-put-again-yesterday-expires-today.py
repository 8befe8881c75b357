#!/usr/bin/env python3
"""A rule expires objects 30 days after they were put. On the 30th day a vendor puts the same files again, and is told that they are saved.
The next day they are gone. CONTROL=1 has a `write` token's S3 client put them again instead."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, soon, verdict
from rights_rig import Cluster

cluster = Cluster(days_ago=31)
cluster.s3_of().must("PUT", "/inbox")
cluster.set_rules("inbox", "<Filter></Filter><Expiration><Days>30</Days></Expiration>")
tokens = {role: cluster.grant(role + "-token", "--role", role, "--scope", "inbox") for role in ("upload", "add", "write")}
keys = ["s3-upload", "s3-add", "put-upload", "put-write"]
files = {key: cluster.file(key, key.encode() * 1000) for key in keys}


def deliver(by_a_writer):
    for key, path in files.items():
        way, role = ("s3", "write") if by_a_writer else key.split("-")
        if way == "s3":
            told = cluster.s3_of(tokens[role]).must("PUT", f"/inbox/{key}", Path(path).read_bytes()).status
        else:
            done = cluster.run("put", path, "--to", "s3://inbox/", token=tokens[role])
            told = f"exit {done.returncode}: " + " ".join((done.stdout + done.stderr).split())
            done.returncode and give_up(told)
        say(f"{cluster.days_ago} days ago, {key}: {told}")


deliver(False)
cluster.s3_of().must("PUT", "/inbox/put-once", b"this one is due")
cluster.pass_days(30)
time.sleep(12)
all(cluster.s3_of()("HEAD", f"/inbox/{key}").status == 200 for key in keys) or give_up("they have expired too early for this case")
deliver(CONTROL)
cluster.pass_days(1)
s3 = cluster.s3_of()
soon(lambda: s3("HEAD", "/inbox/put-once").status == 404, 60) or give_up("the rule has not run")
time.sleep(2)
say(cluster.must("events", "s3://inbox"))
verdict([f"{key} was confirmed a day ago, the rule has 30 days, and a GET gets {got.status}"
         for key in keys if (got := s3("GET", f"/inbox/{key}")).status != 200])
