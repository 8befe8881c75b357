#!/usr/bin/env python3
"""A leaver whose disk is sound but slow calls it hung, so its successors rebuild what they were to copy.

All settings are the defaults. Each of 20 disks reads a steady 5 MB/s, which the plan knows and allows for. One node is
retired, and nothing fails. CONTROL=1 has the same disks, with a repair rate that they can sustain.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from repair_rig import *

isolate()
F = Fleet("--code", "grid", "--auto-epoch", "never", *(["--repair-rate", "3MB"] if CONTROL else []), disk=E("KIND", "flash"))
for i in range(20):
    disk = Disk(F, f"n{i}")
    disk.set("arm"), disk.set("slow", E("SPEED", 5_000_000))
    F.add(f"n{i}")
F.found()
F.preload(int(E("BLOBS", 60)), 12_000_000)
F.must("retire", *[f"n{i}" for i in E("LEAVE", "7").split(",")])
time.sleep(1)
say(F.must("epoch", "plan"))
began, bound = advance(F)
F.until(lambda status: not status["changing"], min(2.2 * bound, 130))
change = F.status()["changes"][-1]
sent = {why: sum(total(F, f'network_sent_bytes_total{{purpose="{why}"').values()) for why in ("copy", "rebuild")}
hung = [it for it in node_names(F) if "has not answered" in log_of(F, it)]
say(json.dumps(change), "\nsent:", sent, "\nnodes that have logged that their disk doesn't answer:", hung)
over = sum(sent.values()) / change["move_bytes"]
verdict([f"a healthy handoff sent {over:.1f} times what its plan said"] if over > 1.25 else [])
