#!/usr/bin/env python3
"""One ledger machine is off. The primary's PostgreSQL crashes with WAL that it hasn't sent, and its standby takes over. As soon as an upload is
confirmed, the successor is lost, and replaced by an empty machine. The other two have their disks, so the upload must still be there.
It is a race with the old primary's rewind, and doesn't show in every run.

CONTROL=1 lets the primary send all its WAL before it crashes.
"""

import shutil
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from machines import main, until
from packaged_rig import LEDGERS, Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    old, successor, third = fleet.settled()
    fleet.down(third)
    until("an upload", lambda: fleet.write("/reels/first") == 200)

    if not CONTROL:
        site.machines[old].filter(outgoing=f"ip daddr {fleet.ip(successor)} tcp sport 7411 drop")
    # This stands for autovacuum, which waits for no standby either.
    threading.Thread(target=within, args=(0.1, lambda: fleet.sql(old, "SET synchronous_commit = local; ANALYZE")), daemon=True).start()
    time.sleep(2)
    fleet.signal(old, signal.SIGKILL, "postgres")
    say(f"PostgreSQL has crashed on {old}, while {third} is off")
    until("a promotion", lambda: "selected new timeline" in site.log(successor))
    site.machines[old].filter()

    saved, is_confirmed = [], threading.Event()

    def upload(path):
        if fleet.write(path, path.encode(), timeout=10) == 200 and not is_confirmed.is_set():
            saved.append(path)
            is_confirmed.set()

    for number in range(300):
        threading.Thread(target=upload, args=(f"/reels/take-{number}",), daemon=True).start()
        if is_confirmed.wait(0.3):
            break
    else:
        raise SetUp("no upload was confirmed")
    fleet.cut(successor)
    say(f"{saved} got 200, and {successor} is lost.", old, "has" if "pg_rewind exit code=0" in site.log(old) else "hasn't", "been rewound")

    def is_led():
        return any(it[:2] == ("Leader", "running") for host, it in fleet.members(old).items() if host != successor)

    shutil.rmtree(fleet.data(successor))
    fleet.up(third, successor)
    if not within(45, is_led):
        say("nobody takes the lead, so the operator forces a failover:", fleet.members(old))
        within(20, lambda: fleet.patronictl(third, "failover", "--candidate", fleet.ip(third), "--force") and is_led())
    say(fleet.members(old))
    is_well = within(20, lambda: all(site.s3("GET", it)[:2] == (200, it.encode()) for it in saved))
    say("a read gets", *site.s3("GET", saved[0])[:2])
    say("objects:", {it: within(2, lambda it=it: fleet.sql(it, "SELECT count(*) FROM objects")) for it in LEDGERS})
    return not is_well


main(case)
