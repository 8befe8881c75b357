#!/usr/bin/env python3
"""Of five machines with nine nodes each, the first also has gateway 0, the coordinator and the ledger. It is paused
with its clocks for 9 s, while a delete waits in its socket. The delete then undoes a master that was confirmed since.

CONTROL=1 puts the gateway, the coordinator and the ledger on the last machine, and pauses that. Needs faketime.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, isolate, verdict
from clock_rig import Clock, Machines, delete_waits_in_paused_machine

isolate()
clock = Clock(monotonic=True)
others = ["c0", *(f"n{i}" for i in (range(36, 45) if CONTROL else range(9)))]
cluster = Machines(5, 9, flags=["--shards", "45", "--tolerate", "9"], wrap={name: clock.wrap for name in ["g0", *others]})
verdict(delete_waits_in_paused_machine(cluster, clock, others))
