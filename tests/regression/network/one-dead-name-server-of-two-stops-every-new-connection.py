#!/usr/bin/env python3
"""Every machine has two name servers in resolv.conf, with the resolver's default settings. The first dies. Every name still
resolves, after the resolver's 5 s. Then PostgreSQL is restarted, which takes a second. With CONTROL=1 no name server dies."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from machines import PG, main, until


def case(site):
    site.threads = 4
    site.start_postgres()
    site.deploy(machines=10, disks=2, flags=["--auto-epoch", "never"])
    site.put(b"before")
    time.sleep(3)
    if not CONTROL:
        say("the first name server dies")
        site.name_servers[0].is_down = True
    began = time.time()
    site.machines["c1"].sh(f"{PG}/psql", site.ledger, "-c", "SELECT 1")
    say(f"psql on a coordinator's machine reaches the ledger by its URL in {time.time() - began:.1f} s")

    say("one node is put in maintenance, and restarted")
    site.cli("maintenance", "s3-0", "--for", "30m")
    site.stop("s3-0", how=signal.SIGTERM)
    site.spawn("s3-0")
    try:
        has_joined = until("it", lambda: site.log("s3-0").count("joined cluster") == 2, 30)
    except SetUp:
        has_joined = False
    say("it has joined" if has_joined else f"after 30 s it has not joined: {site.log('s3-0').splitlines()[-1]}")
    print(site.cli("status", check=False).stdout.split("\nSpace")[0])

    say("PostgreSQL is restarted")
    site.stop("db1", how=signal.SIGINT)
    site.spawn("db1")
    until("PostgreSQL", lambda: site.psql("SELECT 1"))
    end, status = time.time() + 30, None
    while status != 201 and time.time() < end:
        status, seconds, body = site.timed("PUT", "/v1/blobs", os.urandom(1000))
        say(f"PUT: {status} in {seconds:.1f} s", body[:200] if status != 201 else "")
    return not has_joined or status != 201


main(case)
