#!/usr/bin/env python3
"""Under `fleet up` a disk dies, and a new one is mounted in its place. The node never takes it up, and counts against f.

With CONTROL=1 the node's process is found and killed after the swap, which the manual doesn't ask for. It needs root and xfsprogs.
"""

import atexit
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, SetUp, isolate, say, verdict
from fleet_script import family
from machines import sh, until

isolate()
top = Path(tempfile.mkdtemp())
HOST, NODE, point = "127.0.0.2", "127.0.0.2-0", top / "data/node-0"
os.environ |= {"XDG_STATE_HOME": str(top), "SHARDTIDE_ENDPOINT": f"http://{HOST}:7400"}


def mount_a_new_disk(image):
    sh("truncate", "-s", "320M", top / image)
    sh("mkfs.xfs", "-q", top / image)
    sh("mount", "-o", "loop", top / image, point)


def status():
    return json.loads(sh(PROGRAM, "status", "--json"))


def fault():
    return next(it["fault"] for it in status()["nodes"] if it["name"] == NODE)


def put():
    (top / "take.mov").write_bytes(os.urandom(3_000_000))
    return sh(PROGRAM, "put", top / "take.mov", timeout=60)


point.mkdir(parents=True)
mount_a_new_disk("first")
(top / "fleet").mkdir()
for name, text in {"hosts": f"{HOST} coordinator gateway nodes=20", "node.toml": 'threads = 1\ncapacity = "250MB"', "gateway.toml": "threads = 2",
                   "coordinator.toml": f'threads = 2\nledger = "sqlite://{top}/ledger.db"'}.items():
    (top / "fleet" / name).write_text(text + "\n")
sh(PROGRAM, "fleet", "pack", top / "fleet", top / "machines")
with open(top / "log", "w") as log:
    machine = subprocess.Popen([PROGRAM, "fleet", "up", top / "machines" / HOST, top / "data", HOST], stdout=log, stderr=log)
atexit.register(machine.terminate)
os.environ["SHARDTIDE_TOKEN"] = until("a token", lambda: sh(PROGRAM, "fleet", "env", top / "fleet")).split("=")[-1].strip()
until("the nodes", lambda: [it["fault"] for it in status()["nodes"]] == [None] * 20)
until("the first committee", lambda: sh(PROGRAM, "epoch", "advance", "--wait") or True)
put()
if not next(it["shards"] for it in status()["nodes"] if it["name"] == NODE):
    raise SetUp("the node has no shards")

sh("xfs_io", "-x", "-c", "shutdown", point)
put()
say("its disk has died, and the node has", until("the fault", fault))
plain = subprocess.run(["umount", point], capture_output=True, text=True, check=False)
if plain.returncode:
    say(plain.stderr.strip())
    sh("umount", "--lazy", point)
mount_a_new_disk("second")
say("a new disk is mounted")
if CONTROL:
    os.kill(next(pid for pid in family(machine.pid) if f"--name={NODE}\0" in Path(f"/proc/{pid}/cmdline").read_text()), 9)
for _ in range(60):
    time.sleep(1)
    if not fault() and (now := status())["margin_shards"] == now["tolerate"]:
        verdict([])
verdict([f"a minute later the node has {fault()}, the margin is {status()['margin_shards']}, and the new disk has {len(os.listdir(point))} files"])
