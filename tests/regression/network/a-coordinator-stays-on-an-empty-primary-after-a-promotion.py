#!/usr/bin/env python3
"""The power fails. The ledger's primary comes up with an empty database, and the coordinator starts. The operator promotes a
standby, which has everything, as docs/ledger.md says. All must go on with no restart.
With CONTROL=1 the primary doesn't come up at all."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, SMALL, main, until

from failover import ThreeServers


def case(folder):
    fleet = ThreeServers(folder, 10, 1, SMALL, postgres=True)
    id = fleet.put(data := os.urandom(1_000_000))
    time.sleep(1)
    fleet.stop_all()
    fleet.as_postgres("pg_ctl", "-D", fleet.pg, "-m", "immediate", "stop")
    if not CONTROL:
        url = fleet.ledger
        os.rename(fleet.pg, fleet.pg + ".unmounted")
        Fleet.start_postgres(fleet)
        fleet.ledger = url
    fleet.start_control()
    fleet.start_nodes(fleet.nodes)
    time.sleep(4)
    say("the first standby is promoted")
    fleet.as_postgres("pg_ctl", "-D", fleet.standbys[0], "-w", "promote")
    fleet.as_postgres("psql", "-h", "127.0.0.1", "-p", "5434", "-c",
                      "ALTER SYSTEM SET primary_conninfo='host=127.0.0.1 port=5433 user=postgres'", "-c", "SELECT pg_reload_conf()")
    try:
        until("the blob", lambda: fleet.get(id) == (200, data), 30)
        return False
    except SetUp:
        say("30 s later the blob answers", fleet.get(id))
    fleet.stop("coordinator")
    fleet.start_coordinator()
    try:
        until("the blob", lambda: fleet.get(id) == (200, data), 20)
        say("it is served once the coordinator has been restarted")
    except SetUp:
        say("a restart of the coordinator doesn't help")
    return True


main(case)
