#!/usr/bin/env python3
"""A delete is held up, its retry and a master follow, and the ledger is rebuilt. The gateway and the coordinator are on one machine, which is five minutes slow.
CONTROL=1 has only the coordinator's clock slow. Needs faketime and sqlite3."""
import http.client, os, shutil, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate, restart_at
import glob

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
s3.must("PUT", "/reels"), s3.must("PUT", "/reels/ep1", b"draft")
target, headers = s3.sign("DELETE", "/reels/ep1")
time.sleep(3)
s3.must("DELETE", "/reels/ep1"), s3.must("PUT", "/reels/ep1", b"master")
subprocess.run(["sqlite3", "-readonly", cluster.dir + "/ledger/ledger.db", f"VACUUM INTO '{cluster.work}/backup'"], check=True)
cluster.run("local", "down", "--dir", cluster.dir)
for file in glob.glob(cluster.dir + "/ledger/*"):
    os.remove(file)
shutil.copy(cluster.work + "/backup", cluster.dir + "/ledger/ledger.db")
rebuilt = cluster.run("ledger", "rebuild", "--dir", cluster.dir, "--abandon-fragments")
rebuilt.returncode and give_up(rebuilt.stderr)
restart_at(cluster, ["coordinator-0"] + ["gateway-0"] * (not CONTROL), "-5m")
value(s3, "/reels/ep1") == b"master" or give_up("the master is not there")
late = http.client.HTTPConnection(s3.host, timeout=60)
late.request("DELETE", target, None, headers)
print("the first try gets", late.getresponse().status)
verdict([] if value(s3, "/reels/ep1") == b"master" else ["the master is gone"])
