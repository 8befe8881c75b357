#!/usr/bin/env python3
"""A machine with gateway 0, the coordinator and the ledger, and no node, is paused with its clocks for 9 s, while a
delete waits in its socket. Meanwhile the nine nodes of the first of five storage machines stop, which is within f.
The delete then undoes a master that was confirmed since.

CONTROL=1 stops the last machine's nine nodes instead. Needs faketime.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, isolate, verdict
from clock_rig import Clock, Machines, delete_waits_in_paused_machine

isolate()
clock = Clock(monotonic=True)
cluster = Machines(5, 9, flags=["--shards", "45", "--tolerate", "9"], wrap={name: clock.wrap for name in ["g0", "c0"]})
stopped = cluster.nodes[-9:] if CONTROL else cluster.nodes[:9]
verdict(delete_waits_in_paused_machine(cluster, clock, ["c0"], lambda: [cluster.kill(node) for node in stopped]))
