#!/usr/bin/env python3
"""The ledger is lost and rebuilt. The coordinator's clock is an hour fast, and all others are right: every signed S3 write is refused.
With HOW=slow it is an hour slow: a delete that was held up follows its retry and a master (tries-4). CONTROL=1 has it right. Needs faketime and sqlite3."""
import http.client, os, shutil, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate, restart_at
import glob

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, is_slow = cluster.client(), os.environ.get("HOW") == "slow"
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
restart_at(cluster, ["coordinator-0"], "+0" if CONTROL else "-1h" if is_slow else "+1h")
value(s3, "/reels/ep1") == b"master" or give_up("the master is not there")
if is_slow:
    late = http.client.HTTPConnection(s3.host, timeout=60)
    late.request("DELETE", target, None, headers)
    print("the first try gets", late.getresponse().status)
    verdict([] if value(s3, "/reels/ep1") == b"master" else ["the master is gone"])
for nth in range(6):
    answer = s3("PUT", f"/reels/new-{nth}", b"new")
    answer.status == 200 and verdict([])
    time.sleep(4)
verdict([f"/readyz is 200, and each put of a new key gets {answer}"])
