#!/usr/bin/env python3
"""On the grid, of ten nodes two leave and one comes. The newcomer can call neither leaver, nor five that stay. It has 5 or 6 shards, and f is 10.
The change must finish within its bound, with or without it.

CONTROL=1   nothing is cut
DEAD=10s    the default --dead-after
"""
import json, os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from change_rig import Fleet

isolate()
F = Fleet("--code", "grid", "--auto-epoch", "never", "--shards", 50, "--tolerate", 10, "--dead-after", os.environ.get("DEAD", "3s"))
[F.add(f"n{i}") for i in range(10)]
F.found()
F.preload(20, 2_000_000)
os.setgid(1234), F.add("victim"), os.setgid(0)  # The firewall knows it by its group.
F.joined(["victim"]), time.sleep(2)
F.must("retire", "n0", "n1")
bound = json.loads(F.must("epoch", "plan", "--json"))["bound_seconds"]
if not CONTROL:
    hosts = ",".join(F.host(f"n{i}") for i in (0, 1, 2, 6, 7, 8, 9))
    rule = f"meta skgid 1234 ip daddr {{ {hosts} }} tcp dport 7420 drop"
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"table inet t {{ chain o {{ type filter hook output priority 0\n{rule}\n}}\n}}\n")
F.must("epoch", "advance")
began = time.time()
while (status := F.status())["changing"] and time.time() < began + 2 * bound + 5:
    if any(it["fault"] for it in status["nodes"] if it["name"] != "victim"):
        give_up("another node has failed")
    time.sleep(0.3)
change = status["changes"][-1]
took = change["took_seconds"] or time.time() - began
say(f"the plan said at most {bound:.1f} s; the change took {took:.1f} s, and gave up on {change['gave_up_on']}")
sys.exit(int(took > bound + 2))
