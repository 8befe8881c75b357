#!/usr/bin/env python3
"""The ledger's password is changed, and then the newest backup is restored, both by the steps of docs/ledger.md. The backup has the old password,
and its server takes no login without one, so Patroni can't promote it and the ledger never comes up. CONTROL=1 keeps the password."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, sh, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site).found()
    until("a backup of each", lambda: all("is verified" in site.log(it) for it in fleet.ledgers))
    blob = site.put(data := os.urandom(1000))
    if not CONTROL:
        site.cli("secret", f"{site.dir}/new")
        fleet.sql(fleet.settled()[0], f"ALTER ROLE shardtide PASSWORD '{(fleet.dir / 'new').read_text().strip()}'")
        os.replace(fleet.dir / "new", fleet.dir / "fleet/ledger-password")
        fleet.pack()
    fleet.down(*fleet.ledgers)
    fleet.up(*fleet.ledgers)
    until("an upload", lambda: site.put(os.urandom(1000)))
    fleet.settled()
    time.sleep(10)  # For any new backup.
    say("the fleet works after the restart")

    fleet.cut(*fleet.lines)
    for host in fleet.ledgers:
        os.rename(fleet.data(host) / "patroni", fleet.data(host) / "aside")
    sh("cp", "-a", max(fleet.data("db1").glob("backups/*/2*")), fleet.data("db1") / "ledger")
    os.environ["SHARDTIDE_ONLY"] = "ledger,node"
    fleet.up(*fleet.lines)
    del os.environ["SHARDTIDE_ONLY"]
    if not within(1, lambda: fleet.settled(50)):
        say("the restored ledger isn't up after 50 s. Its log has:", *[it for it in site.log("db1").splitlines() if "FATAL" in it][-1:])
        return True
    say(site.cli("ledger", "rebuild", "--config", f"{fleet.data('db1')}/coordinator.toml", "--secret-file", f"{site.dir}/fleet/secret",
                 "--nodes", ",".join(f"{fleet.ip('s1')}:{7420 + it}" for it in range(10))).stdout)
    fleet.cut(*fleet.lines)
    fleet.up(*fleet.lines)
    until("the blob", lambda: site.http("GET", f"/v1/blobs/{blob}")[1] == data)
    return False


main(case)
