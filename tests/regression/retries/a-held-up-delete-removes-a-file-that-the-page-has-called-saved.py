#!/usr/bin/env python3
"""A delete waits in a paused gateway, and its client gives up. Ten seconds later an editor adds that file on another
gateway's page, which says that it is saved. The paused gateway wakes, and deletes it.

With CONTROL=1 the editor uses `put --to`.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from browser import EditorsPage
from outage_rig import until
from relay import Relay
from s3_client import S3
from token_rig import CONTROL, Cluster, give_up, say, verdict

cluster = Cluster("--gateways", "2")
s3, file, paused = cluster.client(), cluster.file("master.mov", b"master"), cluster.named("gateway")[1]
s3.must("PUT", "/reels")
page = EditorsPage(cluster)
page.add(file)
until(lambda: "1 of 1 file saved" in page.uploads(), 40) or give_up("the page doesn't save")
cluster.client(1).must("GET", "/reels/master.mov")

# Like a load balancer, it keeps its connection to the gateway when its client has gone.
Relay(9100, int(cluster.s3[1].rsplit(":", 1)[1]))
cluster.signal(paused, signal.SIGSTOP)
try:
    give_up(S3("http://127.0.0.1:9100", cluster.key)("DELETE", "/reels/master.mov", timeout=3))
except TimeoutError:
    time.sleep(10)
if CONTROL:
    cluster.must("put", file, "--to", "s3://reels/", "--endpoint", cluster.gateways[0])
else:
    page.add(file)
    until(lambda: "2 of 2 files saved" in page.uploads(), 40) or give_up("the page doesn't save")
    say("the page shows", repr(page.uploads()))
time.sleep(2)
cluster.signal(paused, signal.SIGCONT)
is_gone = until(lambda: s3("GET", "/reels/master.mov").status == 404, 15)
verdict(["a delete from before the file was called saved has removed it"] if is_gone else [])
