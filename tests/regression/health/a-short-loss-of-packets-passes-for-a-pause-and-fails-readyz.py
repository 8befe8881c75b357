#!/usr/bin/env python3
"""The coordinator's packets are lost for 2.2 s, up to eight times. No gateway is paused, so none may say so in /readyz. CONTROL=1 loses them for 0.5 s. Needs nft."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main, nft


def case(folder):
    fleet = Fleet(folder, 4, 3, ["--auto-epoch", "never", "--shards", "4", "--tolerate", "1"])
    for nth in range(8):
        nft("table inet cut { chain in { type filter hook input priority 0; tcp sport 7410 drop; }; }")
        time.sleep(0.5 if CONTROL else 2.2), nft("delete table inet cut"), time.sleep(2)
        if paused := [n for n in range(3) if b"just been paused" in fleet.http("GET", "/readyz", gateway=n)[1]]:
            return say(f"after loss {nth + 1}, gateways {paused} say that they have been paused") or True
        time.sleep(2)


main(case)
