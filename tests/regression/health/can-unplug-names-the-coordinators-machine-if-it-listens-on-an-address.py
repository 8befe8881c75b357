#!/usr/bin/env python3
"""A fleet is started by hand, with `--listen IP:PORT`, and no process but the nodes is given a `--name`. One machine has a node,
the only coordinator with its SQLite ledger, and the only gateway. Once the node has retired, `status` must not offer that machine.

CONTROL=1 names the coordinator after its address, as scripts/fleet does."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--auto-epoch", "never", *(["--name", "127.0.0.1:7410"] if CONTROL else []))
F.add("shared", host="127.0.0.1")
for i in range(10):
    F.add(f"n{i}")
F.found()
F.must("retire", "shared")
F.must("epoch", "advance", "--wait")
status = F.until(lambda status: any(it["state"] == "retired" for it in status["nodes"]), 30, "it has not retired")
say("the coordinator and the gateway listen on 127.0.0.1, and are called", [it["name"] for it in status["processes"]])
lines = [it for it in F.must("status").splitlines() if it.startswith("Can ")]
say(lines)
sys.exit(1 if any(it.startswith("Can unplug") and "127.0.0.1 " in it for it in lines) else 0)
