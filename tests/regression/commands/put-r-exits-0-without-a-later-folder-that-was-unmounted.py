#!/usr/bin/env python3
"""`put -r card-a card-b`, as from `put -r shoot/*`. card-b is unmounted while card-a is being sent. CONTROL=1 gives `put -r shoot`, with the same unmount."""
import os, subprocess, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, verdict
from s3_rig import Cluster, isolate

if not os.environ.get("OWN_MOUNTS"):
    os.environ["OWN_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])
isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
cards = [f"{cluster.work}/shoot/card-{it}" for it in "ab"]
for card in cards:
    os.makedirs(card)
subprocess.run(["mount", "-t", "tmpfs", "card", cards[1]], check=True)
open(cards[1] + "/take.mov", "wb").write(b"the only copy")
for n in range(2000):  # Their IDs fill the pipe, so put cannot end before they are read.
    open(f"{cards[0]}/{n}.mov", "wb").write(os.urandom(10_000))
env = dict(os.environ, SHARDTIDE_ENDPOINT=cluster.gateways[0], SHARDTIDE_TOKEN=cluster.token)
put = subprocess.Popen([PROGRAM, "put", "-r", *([cluster.work + "/shoot"] if CONTROL else cards)], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
put.stdout.readline()
subprocess.run(["umount", cards[1]], check=True)
put.poll() is None or give_up("it was too quick")
out, err = put.communicate()
print("put exits with", put.returncode, "and says", repr(err))
verdict(["put has exited with 0, and has not saved card-b's file, which was there when it began"] if put.returncode == 0 and "take.mov" not in out else [])
