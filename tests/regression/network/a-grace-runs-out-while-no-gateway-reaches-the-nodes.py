#!/usr/bin/env python3
"""A master is overwritten, a blob is dropped and an upload is left unfinished. Then a firewall cuts the gateway off from the
nodes, for longer than they have left. `undelete` and the list of parts are refused all along. Once the cut is over, the master
must come back, and the part must be there. So must the blob, for which `restore` was run.

CONTROL=1 cuts the gateway off from the coordinator too, which is the worse outage."""
import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, say, verdict
from s3_client import value
from s3_rig import Cluster, isolate, mend

GRACE, GATEWAYS_GROUP = 40, 30001


def call(method, path, body=None):
    request = urllib.request.Request(cluster.gateways[0] + path, body, {"Authorization": "Bearer " + cluster.token}, method=method)
    try:
        with urllib.request.urlopen(request, timeout=30) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()
    except OSError:
        return 0, b""


def await_uploads():
    any(call("PUT", "/v1/blobs", os.urandom(99))[0] == 201 or time.sleep(0.5) for _ in range(80)) or give_up("uploads don't work")


isolate()
cluster = Cluster("--code", "grid", "--nodes", "10", "--gateways", "1", "--dead-after", "3s")
cluster.signal("gateway-0", signal.SIGKILL)
time.sleep(1)
subprocess.run([PROGRAM, "local", "start", "--dir", cluster.dir, "gateway-0"], group=GATEWAYS_GROUP, check=True, capture_output=True)
await_uploads()
cluster.run("retention", "--grace", f"{GRACE}s", "--abandon-after", f"{GRACE}s").check_returncode()
s3, master, upload = cluster.client(), os.urandom(300_000), "/v1/uploads/" + "ab" * 32
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/master.mov", master)
blob = json.loads(call("PUT", "/v1/blobs", os.urandom(1000))[1])["id"]
s3.must("PUT", "/reels/master.mov", b"a draft")
(call("DELETE", f"/v1/blobs/{blob}")[0], call("PUT", upload + "/parts/1", bytes(1024))[0]) == (200, 204) or give_up("a request was refused")
end = time.time() + GRACE + 4

roles = ("node", "coordinator") if CONTROL else ("node",)
configs = [Path(f"{cluster.dir}/config/{it['name']}.toml").read_text() for it in cluster.info()["processes"] if it["role"] in roles]
addresses = ", ".join(" . ".join(re.findall(r'^listen = "(.*):(\d+)"', it, re.MULTILINE)[0]) for it in configs)
subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet cut {{ chain out {{ type filter hook output priority 0;
    meta skgid {GATEWAYS_GROUP} ip daddr . tcp dport {{ {addresses} }} drop; }}; }}""")
time.sleep(12)
with ThreadPoolExecutor() as pool:
    restore, parts = pool.submit(cluster.run, "restore", blob), pool.submit(call, "GET", upload)
    while time.time() < end:
        tried = cluster.run("undelete", "s3://reels/master.mov", "--yes")
        time.sleep(1)
say("in the cut, undelete exits with", tried.returncode, tried.stderr.strip()[:150])
say("restore exits with", restore.result().returncode, restore.result().stderr.strip()[:200], "and the list of parts gets", parts.result()[0])
mend()
await_uploads()

after = cluster.run("undelete", "s3://reels/master.mov", "--yes")
say("afterwards, undelete exits with", after.returncode, after.stdout.strip())
found, listed, held = value(s3, "/reels/master.mov"), call("GET", upload), call("GET", f"/v1/blobs/{blob}")[0]
if after.returncode == 75 or not isinstance(found, bytes) or listed[0] != 200 or held not in (200, 410):
    give_up("the cluster has not recovered")
verdict(["the master is gone, though it could not be brought back at any time"] * (found != master)
        + ["the saved part has expired, though no upload could go on"] * (listed[1] == b"[]")
        + ["the blob is gone, though `restore` was run in its grace"] * (held == 410))
