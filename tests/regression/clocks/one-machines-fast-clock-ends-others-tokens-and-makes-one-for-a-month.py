#!/usr/bin/env python3
"""`ada` has a token for a week. The machine with the gateway and the coordinator comes up 30 days ahead, an admin makes a token for an hour, and the
clock is set right. Ada's must still work, and the new one end in an hour. CONTROL=1 restarts the machine with the right time."""

import datetime
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, restart_at, say, verdict

cluster = Cluster()
ada, machine = cluster.grant("ada", "--expires", "7d"), cluster.named("coordinator") + cluster.named("gateway")
children = restart_at(cluster, machine, "+0" if CONTROL else "+30d")
time.sleep(8)
guest = cluster.run("token", "create", "guest", "--expires", "1h")
cluster.set_right(children, machine)
say("grants and revocations:", [it["command"] for it in cluster.events() if it["what"] in ("grant", "revoke")])
status = cluster.api("GET", "/v1/whoami", token=ada).status
wrong = [f"ada's token, which has a week left and was never revoked, gets {status}"] * (status != 200)
if guest.returncode == 0:
    expires = json.loads(cluster.api("GET", "/v1/whoami", token=guest.stdout.strip()).body)["expires"]
    hours = (datetime.datetime.fromisoformat(expires).timestamp() - time.time()) / 3600
    wrong += [f"the token for an hour lasts {hours:.0f} hours"] * (hours > 1.5)
verdict(wrong)
