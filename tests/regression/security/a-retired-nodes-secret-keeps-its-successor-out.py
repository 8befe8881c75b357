#!/usr/bin/env python3
"""A node has retired and its machine has left. Whoever has its secret runs a node with it. A new machine, at another address, takes the
name with a new secret, as docs/deploying.md allows. It is never let in. CONTROL=1 leaves the old secret unused."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import Fleet, until

isolate()
fleet = Fleet(nodes=11, flags=["--shards", 100, "--tolerate", 10, "--dead-after", "2s"]).found()
node = lambda: next(it for it in fleet.status()["nodes"] if it["name"] == "s0-0")
fleet.cli("retire", "s0-0")
fleet.cli("epoch", "advance", "--wait")
until("s0-0 to retire", lambda: node()["state"] == "retired")
fleet.stop("s0-0")
until("s0-0 to count as gone", lambda: node()["dead_seconds"] is not None)
os.rename(f"{fleet.dir}/s0-0.secret", f"{fleet.dir}/gone.secret")
say("s0-0 has retired, and its machine has left")

if not CONTROL:
    fleet.start("s0-0", secret=f"{fleet.dir}/gone.secret", data=f"{fleet.dir}/elsewhere", listen="127.9.9.9:7420", label="stranger")
    until("the stranger's node", lambda: "ready" in fleet.log("stranger") or fleet.running["stranger"].poll() is not None)
    time.sleep(2)
    say("a stranger runs a node with its secret")
fleet.start("s0-0", data=f"{fleet.dir}/new-disk", listen="127.1.3.99:7420", label="successor")
if until("", lambda: node()["address"] == "127.1.3.99:7420", 30, fatal=False):
    say("the new machine has joined")
    sys.exit(0)
say("BUG: 30 s later the new machine still says:", fleet.log("successor").splitlines()[-1])
fleet.cli("retire", "--undo", "s0-0")
time.sleep(5)
say("after `retire --undo`, s0-0 is", node()["state"], "at", node()["address"])
sys.exit(1)
