#!/usr/bin/env python3
"""lease-clocks: a host has the ledger, a gateway and six of the nine lease nodes, which hold f shards. It is paused with its clocks, and a spare ledger confirms edits.
As it wakes, its gateway shows the old values. CONTROL=1 lets its clocks run on during the pause."""

import os
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main, nft, until
from two_ledgers_rig import TwoCopies

NODES = [f"node-{it}" for it in range(30)]
GUESTS = sorted(NODES, key=lambda it: subprocess.run(["b3sum"], input=it.encode(), capture_output=True, check=True).stdout)[:6]
PORTS = ", ".join(str(8000 + NODES.index(it)) for it in GUESTS)


class Host(TwoCopies):
    LINK_DOWN = f"""table inet cut {{ chain out {{ type filter hook output priority 0;
        meta skgid != 4242 tcp dport {{ 7410, {PORTS} }} reject with tcp reset; meta skgid 4242 tcp dport 7411 reject with tcp reset;
        meta skgid 4242 tcp dport 8000-8099 tcp dport != {{ {PORTS} }} reject with tcp reset; }}; }}"""

    def spawn(self, name, *args, wrap=()):
        if name in ("coordinator", "gateway-1", *GUESTS):
            wrap = ["setpriv", "--regid", self.GROUP, "--clear-groups", "env", f"LD_PRELOAD={self.dir}/clocks.so", f"PAUSED_FOR={self.dir}/paused-for"]
        Fleet.spawn(self, name, *args, wrap=wrap)

    def old_machine(self):
        return super().old_machine() + [self.procs[it].pid for it in GUESTS]


def case(folder):
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", f"{folder}/clocks.so", Path(__file__).resolve().parent.parent / "lib/paused_clocks.c", "-ldl"], check=True)
    paused_for = os.open(f"{folder}/paused-for", os.O_RDWR | os.O_CREAT)
    os.write(paused_for, bytes(8))
    fleet = Host(folder, len(NODES), 2, ["--auto-epoch", "never", "--shards", "30", "--tolerate", "6", "--dead-after", "60s"])
    fleet.cli("settings", "read-leases", "always")  # As it is by default from 64 nodes.
    fleet.s3("PUT", "/reels")
    fleet.s3("PUT", "/reels/film.mov", b"draft")
    time.sleep(4)
    for _ in range(30):
        time.sleep(0.1)
        if fleet.s3("GET", "/reels/film.mov", gateway=1)[1] != b"draft":
            raise SetUp("the draft is not served")
    paused = time.time() + 0.2  # Just after the freeze, so that no clock goes back.
    fleet.fail_over()
    until("the master to be saved", lambda: fleet.s3("PUT", "/reels/film.mov", b"master")[0] == 200)
    until("a new file to be saved", lambda: fleet.s3("PUT", "/reels/new.mov", b"new")[0] == 200)
    CONTROL or os.pwrite(paused_for, struct.pack("q", int((time.time() - paused) * 1e9)), 0)
    say(f"both are confirmed. The host wakes after {time.time() - paused:.0f} s, with its link still down")
    for pid in fleet.frozen:
        os.kill(pid, signal.SIGCONT)
    wrong = []
    try:
        wrong += ["new.mov gets 404"] * (fleet.s3("GET", "/reels/new.mov", gateway=1)[0] == 404)
        wrong += ["a listing has the draft"] * (b"<Size>5<" in fleet.s3("GET", "/reels", gateway=1)[1])
    except OSError:
        pass
    nft("delete table inet cut")
    say("at its gateway:", wrong)
    return wrong


main(case)
