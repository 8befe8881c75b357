#!/usr/bin/env python3
"""The primary is paused. Its standby takes over, and confirms uploads. Every lease is then revoked, as by an etcd leader that wakes up. The old
primary wakes before etcd's news reaches it, and before its successor's next turn. It takes the leader key, and the other two are rewound to it.

CONTROL=1 revokes nothing after the failover.
"""

import base64
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from machines import main, until
from packaged_rig import LEDGERS, Fleet, within


def case(site):
    fleet = Fleet(site, coordinator="shards = 10\ntolerate = 1\n").found()
    old, successor, other = fleet.settled()
    until("a bucket", lambda: fleet.write("/reels") == 200)

    def revoke():
        for lease in fleet.etcd(other, "lease/leases", {}).get("leases", []):
            fleet.etcd(other, "lease/revoke", lease)
        return True

    def ports_with_news():
        fleet.etcd(other, "kv/put", {"key": base64.b64encode(b"/service/shardtide/news").decode()})
        sockets = [it.split() for it in site.machines[old].sh("ss", "-Htnp", "dport", "7412").splitlines() if "patroni" in it]
        return [it[3].split(":")[-1] for it in sockets if it[1] != "0"]

    for name in "patroni", "postgres":
        fleet.signal(old, signal.SIGSTOP, name)
    ports = ", ".join(until("Patroni's watch", ports_with_news))
    site.machines[old].filter()
    site.machines[old].sh("nft", f"insert rule inet faults i tcp sport 7412 tcp dport {{ {ports} }} meta length > 80 drop")
    until("the end of the leases", revoke)
    until("the failover", lambda: fleet.sql(successor, "SELECT pg_is_in_recovery()") == "f", 120)
    saved = {f"/reels/take-{it}": os.urandom(1000) for it in range(10)}
    for path, body in saved.items():
        until("an upload", lambda path=path, body=body: fleet.write(path, body) == 200, 120)
    say("the primary is paused, and its successor has confirmed ten uploads")

    fleet.signal(successor, signal.SIGSTOP, "patroni")
    if not CONTROL:
        until("the end of the leases", revoke)
    fleet.signal(old, signal.SIGCONT)
    time.sleep(4)
    site.machines[old].filter()
    fleet.signal(successor, signal.SIGCONT)
    within(90, lambda: fleet.settled(5))
    is_well = within(40, lambda: all(site.s3("GET", path)[:2] == (200, body) for path, body in saved.items()) and fleet.write("/reels/last") == 200)
    say(fleet.members(other), "have", [within(2, lambda it=it: fleet.sql(it, "SELECT count(*) FROM objects")) for it in LEDGERS], "objects")
    return not is_well


main(case)
