#!/usr/bin/env python3
"""A node that is short of file descriptors for 3 s panics and exits, if a change gives it its first repair then.

The new node's limit is lowered to what it has open, plus one, and is put back 3 s after the switch.
CONTROL=1 leaves the limit alone.
"""

import resource
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import *

isolate()
F = Fleet("--code", "grid", "--shards", 100, "--tolerate", 20, "--auto-epoch", "never")
for i in range(6):
    F.add(f"n{i}")
F.found()
F.preload(4, 3_000_000)
F.add("new"), F.joined(["new"])
time.sleep(2)
node = F.procs["new"]
limit = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
if not CONTROL:
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{node.pid}/fd")) + 1, limit[1]))
F.must("retire", "n0")
advance(F)
time.sleep(3)
if node.poll() is None:
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limit)
healed = F.until(lambda s: node.poll() is not None or not s["changing"] and s["margin_shards"] == s["tolerate"], 60)
say("\n".join(line for line in log_of(F, "new").splitlines() if "panicked" in line or "Too many" in line)[:600])
verdict([f"the node has exited with {node.poll()}"] if node.poll() is not None else [] if healed else ["the node never healed"])
