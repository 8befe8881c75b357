#!/usr/bin/env python3
"""cli-18 with devices: `put A B`, and while A is being saved another card, of another size, takes B's place. Loop devices stand for the readers. CONTROL=1 uses their images, which are files."""
import atexit, json, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
images = [f"{cluster.work}/{it}" for it in "ab"]


def reader(image):
    open(image, "wb").write(os.urandom(1 << 20))
    if CONTROL:
        return image
    loop = subprocess.run(["losetup", "--find", "--show", "--read-only", image], capture_output=True, text=True).stdout.strip() or give_up("no loop device")
    atexit.register(subprocess.run, ["losetup", "-d", loop])
    return loop


a, b = map(reader, images)
cluster.signal("gateway-0", signal.SIGSTOP)  # Only so that A takes a while.
put = subprocess.Popen([PROGRAM, "put", "--json", a, b], env=dict(os.environ, SHARDTIDE_ENDPOINT=cluster.gateways[0], SHARDTIDE_TOKEN=cluster.token), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
atexit.register(put.kill)
while subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.count(f"pid={put.pid},") == 0:
    time.sleep(0.1)
open(images[1], "wb").write(os.urandom(2 << 20))
CONTROL or subprocess.run(["losetup", "--set-capacity", b], check=True)
cluster.signal("gateway-0", signal.SIGCONT)
out, err = put.communicate(timeout=120)
print(f"put saves {[json.loads(it)['size'] for it in out.splitlines()]}, exits with {put.returncode}, and says {err!r}")
verdict(["put has exited with 0, and has never read the card that was in B"] if put.returncode == 0 else [])
