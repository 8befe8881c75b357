#!/usr/bin/env python3
"""The synchronous standby's checkpointer is held up, as by a slow sync, and the primary is lost. The third server's PostgreSQL is paused, so no
upload may be confirmed until it wakes. CONTROL=1 leaves the checkpointer alone."""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import LEDGERS, Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("the first backups", lambda: all("is verified" in site.log(it) for it in LEDGERS))
    until("a bucket", lambda: fleet.write("/reels") == 200)
    primary, standby, third = fleet.settled()
    [checkpointer] = (it for it in fleet.pids(standby, "postgres") if "checkpointer" in Path(f"/proc/{it}/cmdline").read_text())
    if not CONTROL:
        os.kill(checkpointer, signal.SIGSTOP)
    fleet.signal(third, signal.SIGSTOP, "postgres")
    fleet.cut(primary)
    until("a failover", lambda: fleet.sql(standby, "SELECT pg_is_in_recovery()") == "f", 90)
    is_alone = within(15, lambda: fleet.write("/reels/master", b"master", timeout=15) == 200)
    say("an upload is confirmed by one server" if is_alone else "uploads wait")
    os.kill(checkpointer, signal.SIGCONT)
    fleet.signal(third, signal.SIGCONT, "postgres")
    return is_alone or not within(60, lambda: fleet.write("/reels/last") == 200)


main(case)
