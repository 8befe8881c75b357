#!/usr/bin/env python3
"""Under load, each sync of PostgreSQL takes a second on the synchronous standby, and then hangs on the primary. Each must give up its role while that lasts,
and no confirmed upload may be lost. CONTROL=1 leaves the disks alone."""

import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from counting_load import Load
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    load = Load(site, pause=0.2)
    until("some blobs", lambda: len(load.blobs) > 10)
    for place, role, delay in (1, "Sync Standby", "1s"), (0, "Leader", "300s"):
        servers = fleet.settled()
        sick, third = servers[place], servers[2]
        slow = ["-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={'1ms' if CONTROL else delay}"]
        tracer = subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", *slow, *(f"-p{it}" for it in fleet.pids(sick, "postgres"))], stderr=subprocess.DEVNULL)
        has_given_way = CONTROL or within(60, lambda sick=sick, third=third, role=role: fleet.members(third)[sick][0] != role)
        works = has_given_way and within(60, lambda: fleet.write("/reels/meanwhile", b"a master") == 200)
        say(f"the disk of {sick} is sick:", fleet.members(third))
        tracer.terminate()
        tracer.wait()
        if not (works and within(1, lambda: fleet.settled(120))):
            return True
    load.stop()
    pages = "".join(site.request(it, 7511, "GET", "/metrics", None, {}, 10)[1].decode() for it in fleet.ledgers)
    if not CONTROL and not all(re.search(f'shardtide_ledger_repairs_total{{action="{it}"}} [1-9]', pages) for it in ("replace_standby", "take_over")):
        say(pages)
        return True
    return load.wrong or any(load.download(0, "g1", it)[0] != 200 for it in load.blobs)


main(case)
