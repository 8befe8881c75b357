#!/usr/bin/env python3
"""Twenty nodes on ten machines, reached by their hosts' names, as by default. The name servers stop answering, which
harms nothing, since every connection is open. Then the two nodes of one machine crash, which is within f.
With CONTROL=1 the name servers stay up."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from machines import main


def case(site):
    site.threads = int(os.environ.get("CORES", 4))
    site.start_postgres()
    site.deploy(machines=10, disks=2, flags=["--auto-epoch", "never"])
    data = os.urandom(200_000)
    id = site.put(data)

    def use(seconds):
        end, failed = time.time() + seconds, 0
        while time.time() < end and not failed:
            get = site.timed("GET", f"/v1/blobs/{id}", timeout=30)
            put = site.timed("PUT", "/v1/blobs", os.urandom(200_000), timeout=30)
            is_bad = get[2] != data or put[0] != 201 or max(get[1], put[1]) > 10
            if is_bad or time.time() + 1 >= end:
                say(f"GET: {get[0]} in {get[1]:.1f} s; PUT: {put[0]} in {put[1]:.1f} s; /readyz: {site.timed('GET', '/readyz')[0]}",
                    put[2][:300] if put[0] == 503 else "")
            failed += is_bad
            time.sleep(1)
        return failed

    use(15)
    if not CONTROL:
        say("the name servers stop answering")
        for server in site.name_servers:
            server.is_down = True
    if use(8):
        return True
    say("the two nodes of s3 crash")
    site.stop("s3-0", "s3-1")
    return use(45) > 0


main(case)
