#!/usr/bin/env python3
"""Twenty nodes, whose disks are in memory, share a core with twelve busy threads. A leaver crashes, and so does one more node,
which makes f. The others decode. They log that their disks have not answered, and refuse their peers' reads.

It is judged by those lines, which other load on the machine can't make true. CONTROL=1 gives the nodes all the cores.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from overload_rig import CONTROL, fleet, in_memory, isolate, occupy, pin, replace_crashed, say, verdict

isolate()
in_memory()
F = fleet(nodes=20, shards=1000)
F.preload(60, 20_000_000)
if not CONTROL:
    core = min(os.sched_getaffinity(0))
    pin(F, [f"n{i}" for i in range(20)], [core])
    occupy(F, core, 12)
say(replace_crashed(F, "n0", "s0", also=lambda: F.kill("n5"), seconds=60) or "unfinished after 60 s")
decodes = sum(F.metrics(name).get("shardtide_survivor_decodes_total", 0) for name in F.procs if name[0] in "ns")
logs = {log.stem: log.read_text() for log in Path(F.dir).glob("*.log")}
say(f"{decodes:.0f} decodes of 60 stripes;", sum(it.count("will start over") for it in logs.values()), "passes started over")
blamed = sorted(name for name, text in logs.items() if "the disk has not answered" in text)
verdict([f"{len(blamed)} nodes blame a disk that is in memory: {' '.join(blamed)}"] if blamed else [])
