#!/usr/bin/env python3
"""A deleted file's grace ends just after a failover, and an editor then uploads it again. The old machine wakes and purges it too. A catch-up from the
last backup must keep the new copy. CONTROL=1 leaves the old machine off."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from fork_rig import Missed, main
from rebuild_rig import nft, until
from two_ledgers_rig import GRID, TwoCopies


class Spare(TwoCopies):
    def spare_backup(self):
        subprocess.run(["sqlite3", "-readonly", f"{self.dir}/spare/ledger.db", f"VACUUM INTO '{self.dir}/spare-backup'"], check=True)
        return f"{self.dir}/spare-backup"

    def restore_and_rebuild(self, backup):
        """As docs/ledger.md says, with a scan if the command asks for one."""
        self.stop("spare", "coordinator", "gateway-0", "gateway-1")
        self.restore(backup)
        if self.rebuild(list(self.nodes)).returncode:
            self.stop_all()
            self.start_nodes(list(self.nodes))
            if self.rebuild_as_advised(list(self.nodes), "--scan").returncode:
                raise SetUp("the rebuild was refused")
        self.start_control()
        self.ready()


DATA = os.urandom(900_000)


def case(folder):
    fleet = Spare(folder, nodes=10, gateways=2, flags=[*GRID, "--delete-after", "3s"])
    fleet.s3("PUT", "/reels"), fleet.s3("PUT", "/reels/master", DATA)
    for _ in range(10):
        fleet.put(os.urandom(100), gateway=1)
    id, backup = next(it["id"] for it in fleet.json("ls", "--all") if it["size"] == len(DATA)), fleet.backup()
    fleet.cli("retention", "--grace", "8s")
    fleet.s3("DELETE", "/reels/master")
    until("the grace's last second", lambda: fleet.json("stat", id)[0]["grace_left_seconds"] < 1)
    fleet.fail_over()
    until("the purge", lambda: fleet.get(id)[0] == 410)
    until("the nodes to delete it", lambda: all("deleted slivers" in fleet.log(it) for it in fleet.nodes))
    say("the file is purged. It is uploaded again, which gets", fleet.s3("PUT", "/reels/master", DATA)[0])
    if not CONTROL:
        fleet.wake()
        say("an upload of another file through the old machine gets", fleet.http("PUT", "/v1/blobs", os.urandom(100), gateway=1)[0])
        time.sleep(2)
    fleet.stop("coordinator", "gateway-1")
    CONTROL and nft("delete table inet cut")
    if fleet.s3("GET", "/reels/master")[:2] != (200, DATA) or fleet.cli("fsck", check=False).returncode:
        raise SetUp("the master is not sound before the rebuild")
    say("the master is sound, and `fsck` passes. Now the ledger is restored")
    fleet.restore_and_rebuild(backup)
    try:
        until("the master", lambda: fleet.s3("GET", "/reels/master")[:2] == (200, DATA), 25)
    except SetUp:
        say("WRONG: a read gets", fleet.s3("GET", "/reels/master")[:2], "\n" + fleet.cli("status").stdout.split("Epoch")[0])
        return True
    raise Missed("the master is sound")


main(case)
