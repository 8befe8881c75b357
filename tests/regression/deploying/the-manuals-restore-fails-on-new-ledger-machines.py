#!/usr/bin/env python3
"""All three ledger machines are lost, and a backup is restored on new ones by the steps of docs/ledger.md. The rebuild is to take the ledger's
URL from DATA/coordinator.toml, but under SHARDTIDE_ONLY=ledger,node nothing writes that. CONTROL=1 restores on the old machines."""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, sh, until
from packaged_rig import Fleet


def case(site):
    fleet = Fleet(site, ledger=f'backup-dir = "{site.dir}/elsewhere"\n').found()
    until("a backup", lambda: "is verified" in site.log("db1"))
    site.put(os.urandom(1000))
    fleet.cut(*fleet.lines)
    for host in fleet.ledgers:
        shutil.rmtree(fleet.data(host) / ("patroni" if CONTROL else ""))
        fleet.data(host).mkdir(exist_ok=True)
    sh("cp", "-a", max(fleet.dir.glob(f"elsewhere/{fleet.ip('db1')}/2*")), fleet.data("db1") / "ledger")
    os.environ["SHARDTIDE_ONLY"] = "ledger,node"
    fleet.up(*fleet.lines)
    fleet.settled()
    done = site.cli("ledger", "rebuild", "--config", f"{fleet.data('db1')}/coordinator.toml", "--secret-file", f"{site.dir}/fleet/secret",
                    "--nodes", ",".join(f"{fleet.ip('s1')}:{7420 + it}" for it in range(10)), check=False)
    say(f"the rebuild exits with {done.returncode}: {done.stdout or done.stderr}")
    return done.returncode != 0


main(case)
