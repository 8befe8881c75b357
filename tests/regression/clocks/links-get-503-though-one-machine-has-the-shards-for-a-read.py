#!/usr/bin/env python3
"""Two machines hold half of the shards each, which is between f and 2f, and the gateway is on a third. One of the two is off for over a minute.
A token for a day must still read, as one with no expiry does. The other's clock is then set back, and its coordinator's with it. A token that
has expired meanwhile must not read. CONTROL=1 leaves both on. Needs faketime."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from clock_rig import Clock
from machines import main, until


def case(site):
    clock = Clock(monotonic=False)
    for name in "c1", *(f"s1-{it}" for it in range(5)):
        site.env[name] = dict(it.split("=", 1) for it in clock.wrap[1:])
    site.start_postgres()
    site.machines["c1"] = site.machine("s1")
    site.names["c1"] = site.names["s1"]
    site.deploy(machines=2, disks=5, coordinators=1, flags=["--shards", "10", "--tolerate", "3", "--code", "redstuff", "--dead-after", "1h"])
    until("an upload", lambda: site.s3("PUT", "/reels")[0] == 200 and site.s3("PUT", "/reels/master", b"master")[0] == 200)
    admin = site.token
    lasting, brief = (site.cli("token", "create", f"for-{it}", "--expires", it).stdout.strip() for it in ("1d", "30s"))

    def reads(token):
        site.token = token
        return site.s3("GET", "/reels/master")[0], site.http("GET", "/v1/whoami")[0]

    until("the tokens", lambda: all(reads(it) == (200, 200) for it in (admin, lasting, brief)), 20)
    site.stop(*(it for it in site.nodes if it.startswith("s2-") and not CONTROL))
    time.sleep(65)
    until("a read with no expiry", lambda: reads(admin) == (200, 200), 20)
    answers = reads(lasting)
    clock.set(-300)
    expired = set()
    for _ in range(15):
        expired.update(reads(brief))
        time.sleep(1)
    say("the token for a day gets", answers, "and the expired one", expired)
    return answers != (200, 200) or 200 in expired


main(case)
