#!/usr/bin/env python3
"""A new fleet saves blobs for half a minute, and its operator then restores the newest backup by the three steps of docs/ledger.md. They must bring every blob back.
CONTROL=1 sets `backup-every` to 15 s, so that there is a second backup."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, PROGRAM, say
from counting_load import Load
from machines import main, sh
from packaged_rig import LEDGERS, within
from sick_ledger_rig import missing, saves, start


def case(site):
    fleet = start(site, ledger='backup-every = "15s"\n' if CONTROL else "")
    load = Load(site, pause=0.3)
    time.sleep(35)
    load.stop()
    fleet.down(*LEDGERS)
    for host in LEDGERS:
        (fleet.data(host) / "patroni").rename(fleet.data(host) / "aside")
    newest, host = max((it.name, host) for host in LEDGERS for it in fleet.data(host).glob("backups/*/2*"))
    sh("cp", "-a", fleet.data(host) / "backups" / fleet.ip(host) / newest, fleet.data(host) / "ledger")
    say(f"the newest backup of any server is {newest}, on {host}")
    fleet.up(*LEDGERS)
    fleet.settled()
    done = subprocess.run([*site.machines[host].enter, PROGRAM, "ledger", "rebuild", "--config", fleet.data(host) / "coordinator.toml",
                           "--secret-file", fleet.dir / "fleet/secret"], capture_output=True, text=True, timeout=120, check=False)
    say(f"the rebuild exits with {done.returncode}: {done.stdout}{done.stderr}")
    return done.returncode or not within(60, lambda: saves(site)) or missing(load)


main(case)
