#!/usr/bin/env python3
"""fleet-1 by another route. Each machine has DATA on a disk of its own, which `up` notes in CONFIG. The fleet is packed
again, and each CONFIG is replaced by the new one, as `rsync --delete` does. After a power cut the disks mount late, and
an upload is certified into the bare mount points.

CONTROL=1 copies the new files over the old, and removes none. SHARDTIDE_FLEET names scripts/fleet."""
import atexit, json, os, shutil, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from by_hand import request
from fleet_script import Hosts

isolate()
storage = [f"127.2.3.{it + 1}" for it in range(10)]
fleet = Hosts({"127.2.1.1": "coordinator", "127.2.2.1": "gateway"} | dict.fromkeys(storage, "node"))
shutil.copytree("machines", "at-the-operators")
mount = lambda: [subprocess.run(["mount", "--bind", fleet.data(it) + ".disk", fleet.data(it)], check=True) for it in storage]
unmount = lambda: [subprocess.run(["umount", "-l", fleet.data(it)], stderr=subprocess.DEVNULL) for it in storage]
for host in storage:
    os.makedirs(fleet.data(host))
    os.makedirs(fleet.data(host) + ".disk")
mount()
atexit.register(unmount)
fleet.found().put(b"a first master")

if fleet.script("pack", "fleet", "at-the-operators").returncode:
    give_up("pack failed")
if not CONTROL:
    shutil.rmtree("machines")
shutil.copytree("at-the-operators", "machines", dirs_exist_ok=True)

say("a power cut, and the disks are late")
fleet.cut(*fleet.machines)
unmount()
fleet.up(*fleet.lines)
time.sleep(12)
code, body = request(fleet.gateways["g0"], fleet.token, "PUT", "/v1/blobs", b"a second master")
say("an upload gets", code)
if code != 201:
    sys.exit(0)
fleet.cut(*fleet.machines)
mount()
fleet.up(*fleet.lines)
time.sleep(10)
code, body = fleet.get(json.loads(body)["id"])
say("with the disks mounted it gets", code, body[:170])
sys.exit(code != 200)
