#!/usr/bin/env python3
"""Five machines hold f shards each. The first has nine nodes, gateway 0, the coordinator and the ledger, and the others have one node
each. The first is paused with its clocks for 9 s, while a delete waits in its socket. It reaches the other storage machines again
5 s after it wakes. The delete then undoes a master that was confirmed since.

CONTROL=1 gives the first machine three nodes, with as many shards. Needs faketime.
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, isolate, verdict
from clock_rig import Clock, Uneven, delete_waits_in_paused_machine
from rebuild_rig import nft

DISKS = 3 if CONTROL else 9
# The first machine's processes have this group, by which their packets are known.
GROUP = "4242"


def cut():
    nft(f"""table inet cut {{ chain out {{ type filter hook output priority 0;
        meta skgid {GROUP} tcp dport {7600 + DISKS}-7699 drop; }}; }}""")
    threading.Timer(9 + 5, nft, ["delete table inet cut"]).start()


isolate()
clock, others = Clock(monotonic=True), ["c0", *(f"n{i}" for i in range(DISKS))]
wrap = {name: ["setpriv", "--regid", GROUP, "--clear-groups", *clock.wrap] for name in ["g0", *others]}
cluster = Uneven(DISKS, wrap=wrap)
verdict(delete_waits_in_paused_machine(cluster, clock, others, cut))
