#!/usr/bin/env python3
"""A node retires, and its machine leaves with its secret on it. Later its rack is retired, and that is taken back with
`retire --undo --rack`. That also undoes the old retirement: whoever has the machine is a working node again, and the next
change hands it the archive's bytes. CONTROL=1 takes the rack's retirement back by the nodes' names."""
import os, shutil, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from by_hand import Fleet, until

isolate()
fleet = Fleet(nodes=14, flags=["--shards", 100, "--tolerate", 20, "--dead-after", "2s"])
fleet.domains = {name: f"rack-{nth // 2}" for nth, name in enumerate(fleet.nodes)}
fleet.found()
node = lambda name: next(it for it in fleet.status()["nodes"] if it["name"] == name)

fleet.cli("retire", "s0-0")
fleet.cli("epoch", "advance", "--wait")
until("s0-0 to retire", lambda: node("s0-0")["state"] == "retired")
fleet.stop("s0-0")
shutil.rmtree(f"{fleet.dir}/s0-0")
say("s0-0 of rack-0 has retired, its disk is erased, and the machine has left")

marker = b"A MASTER THAT WAS SAVED AFTER THE MACHINE LEFT. "
fleet.put(marker * 100_000)
fleet.start("s0-0", secret=f"{fleet.dir}/s0-0.secret", data=f"{fleet.dir}/elsewhere", listen="127.9.9.9:7420", label="stranger")
until("the stranger's node", lambda: "ready" in fleet.log("stranger"))
say("a stranger runs a node with its secret, and is told that it is", node("s0-0")["state"])

say(fleet.cli("retire", "--rack", "rack-0").stdout.strip())
say(fleet.cli("retire", "--undo", *(["s1-0"] if CONTROL else ["--rack", "rack-0"])).stdout.strip())
if node("s1-0")["leaving"]:
    give_up("the undoing didn't keep s1-0")
time.sleep(5)
fleet.cli("epoch", "advance", "--wait")

files = [os.path.join(at, it) for at, _, names in os.walk(f"{fleet.dir}/elsewhere") for it in names]
seen = sum(open(it, "rb").read().count(marker) for it in files if os.path.exists(it)) * len(marker)
now = node("s0-0")
say(f"s0-0 is {now['state']} at {now['address']}, with {now['shards']} shards and {seen} plain bytes of the new master")
if now["state"] != "retired":
    say("BUG: the secret of a machine that had left works again")
    sys.exit(1)
