#!/usr/bin/env python3
"""`put /dev/disk/by-label/CARD`, and the card loses contact while it is being read. As the kernel and udev then do, the device's size becomes 0 and its name goes.
A loop device stands for the card. CONTROL=1 leaves the name, and CONTROL=2 leaves the card alone."""
import atexit, json, os, signal, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import PROGRAM, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
control, size = os.environ.get("CONTROL"), 96 << 20
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
image, card = cluster.work + "/image", cluster.work + "/CARD"
open(image, "wb").write(os.urandom(size))
loop = subprocess.run(["losetup", "--find", "--show", "--read-only", image], capture_output=True, text=True).stdout.strip() or give_up("no loop device")
atexit.register(subprocess.run, ["losetup", "-d", loop])
os.symlink(loop, card)
env = dict(os.environ, SHARDTIDE_ENDPOINT=cluster.gateways[0], SHARDTIDE_TOKEN=cluster.token)


def position(pid):
    try:
        number = next(it for it in os.listdir(f"/proc/{pid}/fd") if os.readlink(f"/proc/{pid}/fd/{it}") == loop)
        return int(open(f"/proc/{pid}/fdinfo/{number}").read().split()[1])
    except (OSError, StopIteration):
        return 0


# It runs in short steps, as if the card were slow, until it has read some.
put = subprocess.Popen([PROGRAM, "put", "--json", card], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
atexit.register(put.kill)
while put.poll() is None:
    put.send_signal(signal.SIGSTOP)
    time.sleep(0.01)
    if (read := position(put.pid)) > 0:
        break
    put.send_signal(signal.SIGCONT)
    time.sleep(0.001)
0 < read < size - (8 << 20) or give_up("it was too quick")
if control != "2":
    os.truncate(image, 0)
    subprocess.run(["losetup", "--set-capacity", loop], check=True)
if not control:
    os.unlink(card)
put.send_signal(signal.SIGCONT)
out, err = put.communicate(timeout=120)
saved = json.loads(out)["size"] if out else None
print(f"the card has {size} bytes; put saves {saved}, exits with {put.returncode}, and says {err!r}")
verdict(["put has exited with 0, and has saved only the card's beginning"] if put.returncode == 0 and saved != size else [])
