#!/usr/bin/env python3
"""A route round the fix of upgrading-10. Each machine has CONFIG and DATA side by side, on a disk of its own, so `up` notes that disk
nowhere, though it now has a folder outside both. After a power cut the disks are late, configuration management puts the pack in place
again, and an upload is certified into the bare mount points.

CONTROL=1 has CONFIG on the system's disk. SHARDTIDE_FLEET names scripts/fleet."""
import atexit, json, os, shutil, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import request
from fleet_script import Hosts

isolate()
storage = [f"127.2.3.{it + 1}" for it in range(10)]
fleet = Hosts({"127.2.1.1": "coordinator", "127.2.2.1": "gateway"} | dict.fromkeys(storage, "node"))
os.environ["XDG_STATE_HOME"] = f"{fleet.dir}/state"
shutil.copytree("machines", "at-the-operators")
srv = lambda host: f"{fleet.dir}/srv-{host}"
fleet.data = lambda host: srv(host) + "/data"
mount = lambda: [subprocess.run(["mount", "--bind", srv(it) + ".disk", srv(it)], check=True) for it in storage]
unmount = lambda: [subprocess.run(["umount", "-l", srv(it)], stderr=subprocess.DEVNULL) for it in storage]
put_packs_in_place = lambda: [shutil.copytree(f"at-the-operators/{it}", os.path.realpath(f"machines/{it}"), dirs_exist_ok=True) for it in storage]
for host in storage:
    os.makedirs(srv(host))
    os.makedirs(srv(host) + ".disk")
    if not CONTROL:
        shutil.rmtree(f"machines/{host}")
        os.symlink(srv(host) + "/config", f"machines/{host}")
os.makedirs(fleet.data("127.2.1.1"))
os.symlink(fleet.data("127.2.1.1"), "data-127.2.1.1")
mount()
atexit.register(unmount)
put_packs_in_place()
fleet.found().put(b"a first master")

say("a power cut, and the disks are late")
fleet.cut(*fleet.machines)
unmount()
put_packs_in_place()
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
