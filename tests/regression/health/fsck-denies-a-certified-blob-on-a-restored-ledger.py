#!/usr/bin/env python3
"""Everything stops, and the ledger is restored from a backup that lacks a blob and a bucket. The coordinator and
the gateway start before the nodes. No request may then be told that those do not exist.

CONTROL=1 starts the nodes too, before it asks."""
import glob, os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, b3, request, until

isolate()
cluster = Cluster(nodes=10, gateways=1)
cluster.http(0, "PUT", "/v1/blobs", os.urandom(100_000)).ok or give_up("an upload")
ledger, backup = f"{cluster.dir}/ledger.db", f"{cluster.dir}/ledger.backup"
subprocess.run(["sqlite3", "-readonly", "-cmd", ".timeout 5000", ledger, f"VACUUM INTO '{backup}'"], check=True)
data = os.urandom(100_000)
id = b3(data)
cluster.http(0, "PUT", "/v1/blobs", data).ok or give_up("the upload")
cluster.s3(0, "PUT", "/reels").ok and cluster.s3(0, "PUT", "/reels/a", data).ok or give_up("the object")
for name in list(cluster.procs):
    cluster.kill(name)
for file in glob.glob(ledger + "*"):
    os.remove(file)
os.rename(backup, ledger)
for name in ["c0", "g0"] + cluster.nodes * CONTROL:
    cluster.start(name)
until(lambda: request(7500, "GET", "/healthz").ok, 20) or give_up("the gateway did not start")
time.sleep(4)

wrong = []
def ask(*words):
    done = cluster.cli(*words)
    say(*(word[:12] for word in words), "exits with", done.returncode, (done.stdout + done.stderr).strip()[-130:])
    return done
for words in [["stat", id], ["fixity", "s3://reels"], ["fsck", id], ["fsck", "s3://reels"]]:
    wrong += [words] * (ask(*words).returncode == 3)
answer = cluster.http(0, "POST", "/v1/fsck", {"scope": {"blobs": [id]}})
say("POST /v1/fsck:", answer)
wrong += ["POST"] * (answer.status in (404, 410))
sys.exit(1 if wrong else 0)
