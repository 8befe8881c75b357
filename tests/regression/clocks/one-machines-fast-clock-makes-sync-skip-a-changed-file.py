#!/usr/bin/env python3
"""A gateway and a coordinator share a machine, whose clock is ten minutes fast. `aws s3 sync` saves a file, it is changed, and no later
sync sends it. CONTROL=1 has only the gateway's clock fast. Needs the AWS CLI and faketime."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster

isolate()
fast = ["faketime", "--exclude-monotonic", "-f", "+10m"]
c = Cluster(gateways=1, flags=["--shards", "100", "--tolerate", "10"], wrap={"g0": fast, "c0": [] if CONTROL else fast})
c.s3(0, "PUT", "/reels").ok or give_up("no bucket")
os.mkdir(c.dir + "/reels")
env = dict(PATH=os.environ["PATH"], HOME=c.dir, AWS_ENDPOINT_URL="http://127.0.0.1:7501", **c.keys)
for cut in (b"draft!", b"MASTER"):
    open(c.dir + "/reels/ep1", "wb").write(cut)
    time.sleep(2)
    subprocess.run(["aws", "s3", "sync", "--quiet", c.dir + "/reels", "s3://reels"], env=env, timeout=60).returncode == 0 or give_up("sync")
    time.sleep(3)
now = c.s3(0, "GET", "/reels/ep1").body
say("the master is saved" if now == b"MASTER" else f"WRONG: sync has exited with 0, and the archive has {now}")
sys.exit(now != b"MASTER")
