#!/usr/bin/env python3
"""Three machines have nodes. The first also has the coordinator and the gateway, and one of its nodes advertises its IP address, where
the others give its name. That machine comes up ten years ahead, and an editor saves a file in a bucket that locks for compliance for a day.
The lock must end within two days, or the put be refused. Then it comes up a day behind, and a token that has expired must not delete a master.
CONTROL=1 has all its nodes give its name."""

import datetime
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from machines import main, until
from s3_rig import clock

A_DAY = b"""<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>
<Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>"""


def case(site):
    def s3(*request, **more):
        status, body, headers = site.s3(*request, gateway="m1", **more)
        if status != 200:
            raise SetUp(f"{request[:2]} got {status}: {body}")
        return headers

    def reboot(offset):
        names = ["coordinator", "gateway", *(f"m1-{disk}" for disk in range(4))]
        site.stop(*names)
        for name in names:
            site.env[name] = clock(offset)
            site.spawn(name)
        until("the gateway", lambda: site.http("GET", "/readyz", gateway="m1")[0] == 200)
        time.sleep(4)
        say(f"at {offset}, status warns:", [it for it in site.status()["warnings"] if "lock" in it])

    site.coordinators = site.gateways = ["m1"]
    ip = site.machine("m1").ip
    site.role("coordinator", "m1", "coordinator", "--ledger", f"sqlite://{site.dir}/ledger.db", "--code", "grid")
    site.role("gateway", "m1", "gateway", "--coordinators", "m1:7410", "--memory", "2GB", "--allow-plain-http")
    for machine in "m1", "m2", "m3":
        for disk in range(4):
            by_ip = ["--advertise", f"{ip}:7420"] * ((machine, disk) == ("m1", 0) and not CONTROL)
            site.add_node(machine, disk, "--domain", f"{machine}-{disk}", *by_ip)
    site.token = until("a token", lambda: site.cli("token", "create", "admin", "--role", "admin", "--secret-file", site.secret,
                                                   "--coordinators", "m1:7410").stdout.strip())
    until("the nodes", lambda: [(it["state"], it.get("fault")) for it in site.status()["nodes"]] == [("joining", None)] * len(site.nodes))
    until("the first committee", lambda: site.cli("epoch", "advance", "--from", "0"), 10)
    until("the gateway", lambda: site.http("GET", "/readyz", gateway="m1")[0] == 200)
    s3("PUT", "/locked", headers={"x-amz-bucket-object-lock-enabled": "true"})
    s3("PUT", "/locked", A_DAY, {"object-lock": ""})
    master = site.put(b"a master", gateway="m1")
    guest = site.cli("token", "create", "guest", "--role", "admin", "--expires", "1s").stdout.strip()
    Path(draft := f"{site.dir}/draft").write_text("a draft")

    wrong = []
    reboot("+3650d")
    put = site.cli("put", draft, "--to", "s3://locked/", "--retry-for", "30s", check=False)
    say("put --to exits with", put.returncode, put.stderr.strip())
    reboot("-1d")
    removal = site.cli("rm", "--all", master, token=guest, check=False)
    say("the expired token's rm exits with", removal.returncode, removal.stderr.strip())
    reboot("+0")
    wrong += ["the expired token has deleted the master"] * (removal.returncode == 0)
    if put.returncode == 0:
        end = datetime.datetime.fromisoformat(s3("HEAD", "/locked/draft")["x-amz-object-lock-retain-until-date"])
        days = (end - datetime.datetime.now(datetime.UTC)).days
        wrong += [f"a default of one day has locked the draft for {days} days"] * (days > 2)
    for line in wrong:
        say("WRONG:", line)
    return bool(wrong)


main(case)
