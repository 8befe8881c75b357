#!/usr/bin/env python3
"""`backup-dir` is on other storage, as docs/ledger.md advises, and that stalls, as NFS does while its server is away. Each ledger machine's
`fleet up` then freezes: it restarts no process that ends. A machine that boots meanwhile starts nothing, and logs nothing.
CONTROL=1 leaves the storage running. It needs bindfs."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    backing, mount = f"{site.dir}/backing", f"{site.dir}/nfs"
    for it in backing, mount:
        os.mkdir(it)
    server = subprocess.Popen(["bindfs", "-f", backing, mount])
    until("the mount", lambda: os.path.ismount(mount))
    # With the default of a day, it looks at the folder every ten minutes.
    fleet = Fleet(site, ledger=f'backup-dir = "{mount}"\nbackup-every = "15s"\n').found()
    until("a backup of each", lambda: all("is verified" in site.log(it) and not os.path.exists(f"{backing}/{fleet.ip(it)}/draft") for it in fleet.ledgers))
    primary, standby, other = fleet.settled()
    if not CONTROL:
        server.send_signal(signal.SIGSTOP)
    time.sleep(17)
    site.put(os.urandom(1000))
    say("the storage for backups has stalled, and uploads work" if not CONTROL else "uploads work")

    old = fleet.pid(primary, "coordinator")
    os.kill(old, signal.SIGKILL)
    is_restarted = within(15, lambda: fleet.pid(primary, "coordinator") not in (None, old))
    say("a coordinator that crashes", "is restarted" if is_restarted else "is not restarted in 15 s")

    fleet.cut(standby, other)
    logged = len(site.log(standby))
    fleet.up(standby, other)
    works = within(35, lambda: site.put(os.urandom(1000)))
    say("after the other two have rebooted, uploads", "work" if works else "fail for 35 s")
    if not works:
        say(f"{standby} runs {len(fleet.pids(standby))} process, and has logged {site.log(standby)[logged:]!r}")
        server.send_signal(signal.SIGCONT)
        say("with the storage back, uploads", "work" if within(40, lambda: site.put(os.urandom(1000))) else "still fail")
    server.kill()
    return not (is_restarted and works)


main(case)
