#!/usr/bin/env python3
"""Five machines hold f shards each. The first has nine nodes, the gateway and the coordinator, and the others have one node each.
After a power cut the first comes up alone, 30 days ahead, and an admin's token for an hour is made there. The others come up, and
the clock is set right. That token must end in an hour, or have been refused, and an editor's token for a week must still work.

CONTROL=1 gives the first machine three nodes, with as many shards. Needs faketime."""

import datetime
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, PROGRAM, give_up, isolate, say, verdict
from clock_rig import Clock, Uneven
from outage_rig import request, until


def restart(names, ahead):
    [cluster.kill(it) for it in cluster.commands]
    clock.set(ahead)
    [cluster.start(it) for it in names]


isolate()
clock, disks = Clock(monotonic=False), 3 if CONTROL else 9
first = ["c0", "g0", *(f"n{i}" for i in range(disks))]
cluster = Uneven(disks, gateways=1, wrap=dict.fromkeys(first, clock.wrap))
editor = cluster.cli("token", "create", "editor", "--expires", "7d").stdout.strip() or give_up("no token for the editor")

restart(first, 30 * 86400)
time.sleep(25)
made = subprocess.run([*clock.wrap, PROGRAM, "token", "create", "guest", "--role", "admin", "--expires", "1h", "--secret-file", cluster.secret,
                       "--coordinators", cluster.coordinators], capture_output=True, text=True, check=False)
say("token create exits with", made.returncode, made.stderr.strip()[:300])

restart(cluster.commands, 0)
until(lambda: request(cluster.ports[0], "GET", "/readyz").ok, 40) or give_up("the gateway is not ready")
answer = cluster.http(0, "GET", "/v1/whoami", token=editor)
wrong = [f"the editor's token gets {answer}"] * (answer.status == 401)
if not made.returncode:
    expires = cluster.http(0, "GET", "/v1/whoami", token=made.stdout.strip()).json()["expires"]
    hours = (datetime.datetime.fromisoformat(expires).timestamp() - time.time()) / 3600
    wrong += [f"the token for an hour lasts {hours:.0f} hours"] * (hours > 1.5)
verdict(wrong)
