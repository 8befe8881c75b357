#!/usr/bin/env python3
"""A node retires, and its machine leaves. A new one takes the name, and starts with the join secret, as `scripts/fleet up` does by itself on a machine
that has it. `retire --undo`, as documented, revives the secret that has left. Giving the new machine a secret of its own would end it, and CONTROL=1 does."""
import os, shutil, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import Fleet, until

isolate()
fleet = Fleet(nodes=12, flags=["--shards", 100, "--tolerate", 10, "--dead-after", "2s"]).found()
name = "s0-0"
state = lambda: next(it for it in fleet.status()["nodes"] if it["name"] == name)
fleet.cli("retire", name)
fleet.cli("epoch", "advance", "--wait")
until("its retirement", lambda: state()["state"] == "retired")
fleet.stop(name)
shutil.move(f"{fleet.dir}/{name}.secret", stolen := f"{fleet.dir}/left-with-the-machine")
until("its death", lambda: state()["dead_seconds"] is not None)
fleet.start(name, data=f"{fleet.dir}/new-machine", secret=None if CONTROL else fleet.secret)
until("the new machine", lambda: state()["dead_seconds"] is None)
fleet.cli("retire", "--undo", name)
fleet.cli("epoch", "advance", "--wait")
fleet.put(b"a master " * 300_000)
fleet.stop(name)  # As for a reboot.
fleet.start(name, data=f"{fleet.dir}/stranger", secret=stolen, listen="127.9.9.9:7420", label="stranger")
has_joined = until("", lambda: (it := state())["address"] == "127.9.9.9:7420" and it["stored_bytes"] > 0, 15, fatal=False)
say("the stranger", f"has joined, and been sent {state()['stored_bytes']} bytes" if has_joined else "is refused: " + fleet.log("stranger").splitlines()[-1])
sys.exit(1 if has_joined else 0)
