#!/usr/bin/env python3
"""`put -r share notes`. A render on the share is saved while it is half written, and then finishes, and another is added. The share is unmounted before put's last look.
CONTROL=1 leaves it mounted. HOW=swap is the lead about cards: `put -r notes card`, and the card is swapped before its turn for one with the same names."""
import atexit, os, subprocess, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, verdict
from s3_rig import Cluster, isolate

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])
isolate()
cluster, is_swap = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1"), os.environ.get("HOW") == "swap"
share, notes, server, second = [f"{cluster.work}/{it}" for it in ("share", "notes", "server", "second")]
[os.mkdir(it) for it in (share, notes, server, second)]
subprocess.run(["mount", "--bind", server, share], check=True)
atexit.register(subprocess.run, ["umount", share], capture_output=True)
open(server + "/ep1.mov", "wb").write(b"the first half"), open(second + "/ep1.mov", "wb").write(b"another take")
for n in range(2000):  # Their IDs fill the pipe, so put cannot end before they are read.
    open(f"{notes}/{n}", "wb").write(os.urandom(10_000))
env = dict(os.environ, SHARDTIDE_ENDPOINT=cluster.gateways[0], SHARDTIDE_TOKEN=cluster.token)
put = subprocess.Popen([PROGRAM, "put", "-r", *[share, notes][::-1 if is_swap else 1]], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
put.stdout.readline(), put.stdout.readline()
if not is_swap:
    with open(share + "/ep1.mov", "ab") as render, open(share + "/ep2.mov", "wb") as another:
        render.write(b", and the second"), another.write(b"more")
if not CONTROL:
    subprocess.run(["umount", share], check=True)
    is_swap and subprocess.run(["mount", "--bind", second, share], check=True)
put.poll() is None or give_up("it was too quick")
out, err = put.communicate(timeout=120)
print("put exits with", put.returncode, "and says", repr(err))
held = cluster.run("ls").stdout
is_saved = cluster.run("put", server + "/ep1.mov").stdout.strip() in held
verdict(["put has exited with 0, and the archive hasn't that ep1.mov"] if put.returncode == 0 and not is_saved else [])
