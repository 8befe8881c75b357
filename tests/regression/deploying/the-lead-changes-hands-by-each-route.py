#!/usr/bin/env python3
"""Under load, three switchovers may fail no request. A primary is then lost with WAL that no other has, which must be gone once it has returned.
Last, while neither server that may lead is there, an operator promotes the third. No read may be wrong, and no confirmed blob missing."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import say
from counting_load import Load
from machines import main, until
from packaged_rig import Fleet, within


def case(site):
    fleet = Fleet(site).found()
    until("a bucket", lambda: fleet.write("/reels") == 200)
    load = Load(site, pause=0.2)
    for _ in range(3):
        time.sleep(5)
        roles, began = fleet.settled(), time.time()
        fleet.patronictl(roles[0], "switchover", "--force", "--candidate", fleet.ip(roles[1]))
        has_moved = within(60, lambda heir=roles[1]: fleet.settled()[0] == heir and fleet.write("/reels/last") == 200)
        say(f"in a switchover the longest request took {max(it[3] for it in load.calls if it[2] + it[3] > began):.1f} s", load.failures(began))
        if not has_moved or load.failures():
            return True

    old, successor, _ = fleet.settled()
    site.machines[old].filter("ip saddr != 10.9.0.1 drop", "ip daddr != 10.9.0.1 drop")
    fleet.sql(old, "SET synchronous_commit = local; CREATE TABLE unconfirmed AS SELECT generate_series(1, 100000)")
    fleet.cut(old)
    until("the failover", lambda: fleet.sql(successor, "SELECT pg_is_in_recovery()") == "f" and fleet.write("/reels/last") == 200, 120)
    site.machines[old].filter()
    fleet.up(old)
    is_rewound = within(1, lambda: fleet.settled(90)) and fleet.sql(old, "SELECT to_regclass('unconfirmed') IS NULL") == "t"
    say("the lost primary has returned:", fleet.members())
    load.stop()

    *away, third = fleet.settled()
    time.sleep(2)
    for host in away:
        for name in "patroni", "postgres":
            fleet.signal(host, signal.SIGSTOP, name)
    until("the end of their leases", lambda: list(fleet.members(third)) == [third])
    fleet.patronictl(third, "failover", "--force", "--candidate", fleet.ip(third))
    for host in away:
        fleet.signal(host, signal.SIGCONT)
    is_forced = within(90, lambda: fleet.settled()[0] == third and fleet.write("/reels/last") == 200)
    say("after the operator's failover:", fleet.members())
    return not (is_rewound and is_forced) or load.wrong or any(load.download(0, "g1", it)[0] != 200 for it in load.blobs)


main(case)
