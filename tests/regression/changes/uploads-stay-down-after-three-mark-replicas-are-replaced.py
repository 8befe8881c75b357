#!/usr/bin/env python3
"""After 2f + 1 shards of the narrow set of mark replicas are lost and replaced, the change never ends and uploads get 503.

45 nodes with a shard each, and f = 1. Three of the five that store marks die, are retired, and get successors.
CONTROL=1 loses three other nodes, which loses as much data.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import *

isolate()
F = Fleet("--code", E("CODE", "grid"), "--shards", 45, "--tolerate", 1, "--dead-after", "3s", "--auto-epoch", "never")
for i in range(45):
    F.add(f"n{i}")
F.found()
F.preload(20, 10_000)
marks = {it: sum(total(F, '"StoreMark"', [it]).values()) for it in node_names(F)}
dead, new = sorted(marks, key=marks.get, reverse=not CONTROL)[:3], ["new0", "new1", "new2"]
for name in new:
    F.add(name)
F.joined(new)
for name in dead:
    F.kill(name)
time.sleep(5)
F.must("retire", *dead)
began, bound = advance(F)
finished = F.until(lambda status: not status["changing"], 3 * bound)
say(summary(F))
code, body = F.put(10_000)
verdict(([] if finished else [f"the change still runs after three times its bound of {bound:.0f} s"]) + ([] if code == 201 else [f"an upload got {code}: {body[:160]}"]))
