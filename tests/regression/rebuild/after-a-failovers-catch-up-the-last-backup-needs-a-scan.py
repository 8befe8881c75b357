#!/usr/bin/env python3
"""The primary's machine is cut off, and one last row reaches only its own node. It is shut down, that node returns, and the standby catches up unasked.
A later restore of the last backup must take no scan. CONTROL=1 leaves out the request that made the row."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from fork_rig import POOL, Missed, Paused, api, main
from rebuild_rig import nft

CUT = """table inet cut { chain out { type filter hook output priority 0;
    meta skgid 4242 tcp dport { 7411, 8001-8099 } drop; meta skgid != 4242 tcp dport { 7410, 8000 } drop; }; }"""


class Rack(Paused):
    """The old machine's processes have a group, by which their packets are known."""

    def spawn(self, name, *args, wrap=()):
        super().spawn(name, *args, wrap=["setpriv", "--regid", "4242", "--clear-groups"] * (name in ("coordinator", "gateway-1", "node-0")))

    def cut_by_ports(self):
        """A connection that the gateway has closed has no group, and the kernel goes on sending."""
        listed = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout
        ports = ",".join(it.split()[3].split(":")[-1] for it in listed.splitlines() if f"pid={self.procs['gateway-1'].pid}," in it)
        nft(f"table inet dead {{ chain out {{ type filter hook output priority 0; tcp sport {{ {ports} }} tcp dport 8001-8099 drop; }}; }}")


def case(folder):
    fleet = Rack(folder)
    fleet.put(os.urandom(1000), gateway=1)
    fleet.cli("token", "create", "leaver", "--role", "read")
    backup = fleet.backup()
    time.sleep(2)
    nft(CUT), fleet.cut_by_ports(), time.sleep(0.3), fleet.lag()
    CONTROL or POOL.submit(api, fleet, "DELETE", "/v1/tokens/leaver", gateway=1)
    time.sleep(6)
    fleet.crash()
    fleet.promote()
    fleet.cli("token", "revoke", "leaver")
    time.sleep(5)
    nft("delete table inet cut")
    fleet.start_node("node-0")
    if not fleet.catches_up():
        raise Missed("node-0 had heard of no lost commit")
    fleet.serves(), fleet.whole()
    time.sleep(3)
    say("the cluster is whole. Now the ledger is restored from the backup")
    fleet.stop("coordinator-1")
    fleet.restore(backup)
    done = fleet.rebuild(list(fleet.nodes))
    if "scan" in done.stderr + done.stdout:
        return True
    if done.returncode:
        raise SetUp("the rebuild was refused")
    return False


main(case)
