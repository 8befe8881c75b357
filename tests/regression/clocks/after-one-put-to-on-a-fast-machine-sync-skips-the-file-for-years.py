#!/usr/bin/env python3
"""The machine with the gateway and the coordinator comes up a year ahead, an editor saves a file with `put --to`, and the clock is set right. The
file then changes, at the same size. `aws s3 sync` must save the change, also after a plain put has replaced the object. CONTROL=1 restarts the
machine with the right time."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, give_up, restart_at, say, verdict

cluster, wrong = Cluster(), []
admin, machine = cluster.client(), cluster.named("coordinator") + cluster.named("gateway")
admin.must("PUT", "/reels")
os.mkdir(cluster.work + "/folder")
children = restart_at(cluster, machine, "+0" if CONTROL else "+365d")
time.sleep(8)
say("put --to exits with", cluster.run("put", cluster.file("folder/frame", b"take 1"), "--to", "s3://reels/").returncode)
cluster.set_right(children, machine)
for take in b"take 2", b"take 3":
    time.sleep(2)
    cluster.file("folder/frame", take)
    sync = subprocess.run(["aws", "s3", "sync", cluster.work + "/folder", "s3://reels"], env=cluster.env(), capture_output=True, text=True, check=False)
    if sync.returncode:
        give_up(sync.stderr)
    saved = admin.must("GET", "/reels/frame")
    say("sync exits with 0, and the object is", saved.body, "of", saved.headers["last-modified"])
    wrong += [f"sync has skipped {take.decode()}"] * (saved.body != take)
    admin.must("PUT", "/reels/frame", take)
verdict(wrong)
