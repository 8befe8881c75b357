#!/usr/bin/env python3
"""A gateway, a coordinator and two storage machines are four machines, known by their names. One storage machine comes up 30 days ahead.
A token with a week left must still work, and a bucket with a default retention must still take puts.
CONTROL=1 restarts that machine with the right time."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from machines import main, until
from s3_rig import clock

A_DAY = b"""<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>
<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>"""


def case(site):
    site.coordinators, site.gateways = ["c1"], ["g1"]
    site.role("c1", "c1", "coordinator", "--ledger", f"sqlite://{site.dir}/ledger.db", "--code", "grid")
    site.role("g1", "g1", "gateway", "--coordinators", "c1:7410", "--memory", "2GB", "--allow-plain-http")
    for machine in "s1", "s2":
        for disk in range(5):
            site.add_node(machine, disk, "--domain", f"{machine}-{disk}")
    site.token = until("a token", lambda: site.cli("token", "create", "admin", "--role", "admin", "--secret-file", site.secret,
                                                   "--coordinators", "c1:7410").stdout.strip())
    until("the nodes", lambda: [(it["state"], it.get("fault")) for it in site.status()["nodes"]] == [("joining", None)] * len(site.nodes))
    until("the first committee", lambda: site.cli("epoch", "advance", "--from", "0"), 30)
    until("the gateway", lambda: site.http("GET", "/readyz")[0] == 200)
    site.s3("PUT", "/locked", headers={"x-amz-bucket-object-lock-enabled": "true"})
    if site.s3("PUT", "/locked", A_DAY, {"object-lock": ""})[0] != 200:
        raise SetUp("the bucket has no default")
    ada = site.cli("token", "create", "ada", "--expires", "7d").stdout.strip()

    site.stop(*(names := [f"s2-{disk}" for disk in range(5)]))
    for name in names:
        site.env[name] = clock("+0" if CONTROL else "+30d")
        site.spawn(name)
    time.sleep(12)
    site.whole()
    say("status warns:", [it for it in site.status()["warnings"] if "lock" in it])
    answers = {"ada's token": site.http("GET", "/v1/whoami", token=ada), "a put": site.s3("PUT", "/locked/master", b"a master")}
    wrong = [f"{what} gets {status}: {body[:250]}" for what, (status, body, _) in answers.items() if status != 200]
    for line in wrong:
        say("WRONG:", line)
    return bool(wrong)


main(case)
