#!/usr/bin/env python3
"""keys-2 with rclone's `crypt`, which draws a new nonce for each try. The first try is held up before a gateway, and the retry succeeds. A second run saves
the master. Then the first try arrives. CONTROL=1 doesn't encrypt. Needs rclone (Debian's 1.60)."""
import os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate
from relay import Relay

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
cluster.client().must("PUT", "/reels")
relay = Relay(9001, urlsplit(cluster.s3[0]).port, hold=lambda it: it.startswith(b"PUT /reels/ep1"))
def rclone(*words):
    done = subprocess.run([os.environ.get("RCLONE", "rclone"), "-q", "--timeout", "10s", "--config", cluster.work + "/conf", *words], env=cluster.env(), capture_output=True)
    return done.stdout if done.returncode == 0 else give_up(done.stderr)
open(cluster.work + "/conf", "w").close()
password = rclone("obscure", "secret").decode()
open(cluster.work + "/conf", "w").write("[plain]\ntype=s3\nprovider=Other\nenv_auth=true\nno_check_bucket=true\nendpoint=http://127.0.0.1:9001\n"
                                        f"[crypt]\ntype=crypt\nremote=plain:reels\nfilename_encryption=off\npassword={password}")
file, target = cluster.work + "/ep1", "plain:reels/ep1" if CONTROL else "crypt:ep1"
for cut in b"draft", b"MASTER":
    open(file, "wb").write(cut)
    rclone("copyto", file, target)
relay.held and rclone("cat", target) == b"MASTER" or give_up("nothing was held, or no master")
time.sleep(3)
print("the first try gets", relay.release())
time.sleep(3)
verdict([] if (now := rclone("cat", target)) == b"MASTER" else [f"rclone has exited with 0 twice, and the file is {now}"])
