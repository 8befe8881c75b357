#!/usr/bin/env python3
"""nsswitch.conf has another source after `dns`, as Red Hat's `files dns myhostname` does; here it is `dns files`. Both name servers die. PostgreSQL is
restarted twice. After the first time, the coordinators have forgotten its address. CONTROL=1 has `files dns`."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from machines import main, until


def case(site):
    open("/etc/resolv.conf", "a").write("options timeout:1 attempts:1\n")  # Only so that it is quick.
    CONTROL or open("/etc/nsswitch.conf", "w").write("passwd: files\ngroup: files\nhosts: dns files\n")
    site.start_postgres()
    site.deploy(machines=10, flags=["--auto-epoch", "never", "--shards", "100", "--tolerate", "10"])
    site.put(b"before")
    for server in site.name_servers:
        server.is_down = True
    for _ in range(2):
        say("PostgreSQL is restarted")
        site.stop("db1", how=signal.SIGINT)
        site.spawn("db1")
        until("PostgreSQL", lambda: site.psql("SELECT 1"))
        end, status = time.time() + 25, None
        while status != 201 and time.time() < end:
            status, seconds, body = site.timed("PUT", "/v1/blobs", os.urandom(1000))
            say(f"PUT: {status} in {seconds:.1f} s", body[:250] if status != 201 else "")
        if status != 201:
            return True
        time.sleep(4)


main(case)
