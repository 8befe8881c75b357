#!/usr/bin/env python3
"""While `aws s3 cp` sends a draft over a slow line, an editor moves the master onto its key with `aws s3 mv`. The draft ends last, and replaces it.
CONTROL=1 uploads the master instead."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from link import Link
from sites_rig import CONTROL, give_up, say, site, soon, value, verdict

cluster, s3 = site("--shards", "100", "--tolerate", "10")
draft, master = Path(cluster.work, "draft.mov"), Path(cluster.work, "master.mov")
wrong = []
for nth, size in enumerate([1_000_000, 20_000_000]):
    key = f"film-{nth}.mov"
    draft.write_bytes(b"draft" + os.urandom(30_000_000))
    master.write_bytes(b"master" + os.urandom(size))
    line = Link(9100 + nth, int(cluster.s3[0].rsplit(":", 1)[1]), stall_after=10_000_000)
    slow = subprocess.Popen(["aws", "s3", "cp", "--quiet", draft, f"s3://reels/{key}", "--endpoint-url", f"http://127.0.0.1:{9100 + nth}"], env=cluster.env())
    soon(lambda line=line: not line.open.is_set(), 40) or give_up("the draft's upload did not begin")
    time.sleep(1.5)
    steps = [("cp", master, f"s3://reels/{key}")] if CONTROL else [("cp", master, "s3://reels/incoming.mov"), ("mv", "s3://reels/incoming.mov", f"s3://reels/{key}")]
    for step in steps:
        subprocess.run(["aws", "s3", *step, "--quiet"], env=cluster.env(), check=True)
    value(cluster, key)[:6] == b"master" or give_up("the master is not current")
    line.open.set()
    code, found = slow.wait(60), value(cluster, key)[:5]
    say(f"with a master of {size} bytes, the draft's upload exits with {code}, and the key has", found)
    wrong += [f"{key}: the draft has replaced the master, which now has no name"] * (found == b"draft")
verdict(wrong)
