#!/usr/bin/env python3
"""A gateway is cut off from the coordinators, and serves a master by its ID while its disk is full. Room is made, it serves another read, and it is restarted.
The first read is then in no search, and there is no GAP. CONTROL=1 doesn't fill the disk."""

import os
import subprocess
import sys
import time
import tomllib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, soon, verdict
from rights_rig import Cluster

cluster = Cluster("--gateways", "2")
config = tomllib.loads(Path(f"{cluster.dir}/config/{cluster.named('gateway')[1]}.toml").read_text())
disk = config["coordinators-file"] + ".reads"
os.makedirs(disk, exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
gateway = cluster.set_apart()
master = cluster.must("put", cluster.file("master.mxf", b"the master")).split()[0]
tokens = {name: cluster.grant(name, "--role", "read") for name in ("ada", "ben", "cy")}
search = lambda: cluster.lines("reads", "--endpoint", cluster.gateways[1])


def read(name):
    get = lambda: cluster.api("GET", f"/v1/blobs/{master}", token=tokens[name], gateway=1)
    soon(lambda: get().status == 200, 30) or give_up(f"{name} can't read: {get().body}")
    say(name, "has read the master")


read("ada"), search()
time.sleep(3)
cluster.cut_off()
if not CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler"], stderr=subprocess.DEVNULL, check=False)
read("ben")
time.sleep(50)
Path(disk, "filler").unlink(missing_ok=True)
read("cy")
time.sleep(2)
gateway.terminate()
gateway.wait()
cluster.mend()
cluster.start(cluster.named("gateway")[1])
cluster.await_ready(1)
found = search()
say("$ shardtide reads\n" + cluster.must("reads", "--endpoint", cluster.gateways[1]))
verdict(["ben's download is missing between the two others, and no GAP is shown"] * (not any("gap" in it or it["by"] == "ben" for it in found)))
