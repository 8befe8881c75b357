#!/usr/bin/env python3
"""Three nodes are to retire, and have handed nothing over. The ledger is lost while they are off, and is rebuilt without them (--abandon-volumes).
They come back, and are refused. `status` calls them retired, and says that they can be unplugged, though a second rebuild with them brings
every blob back. CONTROL=1 leaves out the `retire`."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from by_hand import Fleet, back_up, lose_ledger, rebuild, until

isolate()
import re
fleet = Fleet(flags=["--shards", 100, "--tolerate", 10]).found()
blobs = {fleet.put(data)["id"]: data for data in (os.urandom(100_000) for _ in range(4))}
fleet.nodes += ["new-0", "new-1", "new-2"]
[fleet.start(it) for it in fleet.nodes[10:]]
until("the new nodes", lambda: len(fleet.status()["nodes"]) == 13)
time.sleep(3)
leavers = fleet.nodes[:3]
CONTROL or fleet.cli("retire", *leavers)
backup = back_up(fleet, "backup")
lose_ledger(fleet, backup)
volumes = re.search(r"--abandon-volumes ([0-9,]+)", rebuild(fleet, fleet.nodes[3:]).stderr) or give_up("the rebuild was not refused")
rebuild(fleet, fleet.nodes[3:], "--abandon-volumes", volumes[1], "--abandon-fragments", "--abandon-blobs").returncode and give_up("the rebuild")
[fleet.start(it) for it in ("c0", "g0", *leavers)]
fleet.token = until("a token", lambda: fleet.cli("token", "create", "later", "--role", "admin", *fleet.join(), check=False).stdout.strip())
fleet.settle()
time.sleep(2)
say(fleet.cli("status", check=False).stdout)
retired = [it["name"] for it in fleet.status()["nodes"] if it["state"] == "retired" and it["name"] in leavers]
say("retired:", retired, "GET:", [fleet.get(it)[0] for it in blobs])
lose_ledger(fleet, backup)
rebuild(fleet, fleet.nodes, "--abandon-fragments").returncode and give_up("the second rebuild")
fleet.start("c0"), fleet.start("g0")
until("the blobs", lambda: all(fleet.get(id) == (200, data) for id, data in blobs.items()), 30)
say("a second rebuild, with those nodes, has brought every blob back")
sys.exit(1 if retired else 0)
