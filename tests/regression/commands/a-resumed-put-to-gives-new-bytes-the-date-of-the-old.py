#!/usr/bin/env python3
"""`put --to` of a large final cut is interrupted. A draft of the same size is saved under its key, and a reader syncs it.
The put is then run again. The final cut gets the draft's date, so the reader's next sync exits with 0 and keeps the draft.

With CONTROL=1 the first put is left out.
"""

import os
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from command_rig import Relay, b3, wait_for
from token_rig import CONTROL, PROGRAM, Cluster, give_up, say, verdict


def sync():
    subprocess.run(["aws", "s3", "sync", "--quiet", "--exact-timestamps", "s3://reels", local.parent], env=cluster.env(), check=True)
    say("the key's date:", s3.must("HEAD", "/reels/cut.mov").headers["last-modified"])


cluster, size = Cluster(), 40 << 20
s3, final, local = cluster.client(), Path(cluster.file("cut.mov", os.urandom(size))), Path(cluster.work, "reader/cut.mov")
s3.must("PUT", "/reels")
if not CONTROL:
    line, upload = Relay(urlsplit(cluster.gateways[0]).port, rate=3 << 20), f"/v1/uploads/{b3(final)}"
    env = os.environ | {"SHARDTIDE_ENDPOINT": line.url, "SHARDTIDE_TOKEN": cluster.token}
    stopped = subprocess.Popen([PROGRAM, "put", final, "--to", "s3://reels/"], env=env)
    wait_for(lambda: b"number" in cluster.api("GET", upload).body, "a part", 60)
    stopped.kill()
    s3("HEAD", "/reels/cut.mov").status == 404 or give_up("the first put has finished")
s3.must("PUT", "/reels/cut.mov", os.urandom(size))
sync()
time.sleep(3)
cluster.must("put", str(final), "--to", "s3://reels/")
sync()
verdict([] if local.read_bytes() == final.read_bytes() else ["the sync exits with 0, and the reader still has the draft"])
