#!/usr/bin/env python3
"""After a power cut, the machine with the gateway and the coordinator comes up first, 30 days ahead. On it, an admin's token for an hour is
made with the join secret. The nodes come up, and the clock is set right. The token must end in an hour, or have been refused.
CONTROL=1 leaves the nodes up."""

import datetime
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from s3_rig import clock
from token_rig import CONTROL, PROGRAM, ByHand, say, verdict

cluster = ByHand()
fast = os.environ | clock("+30d")
coordinator, *nodes, gateway = cluster.children
for child in coordinator, gateway, *([] if CONTROL else nodes):
    child.send_signal(signal.SIGKILL)
    child.wait()
cluster.children += [subprocess.Popen(it.args, env=fast, stderr=subprocess.DEVNULL) for it in (coordinator, gateway)]
time.sleep(5)
made = subprocess.run([PROGRAM, "token", "create", "guest", "--role", "admin", "--expires", "1h", *cluster.joining],
                      env=fast, capture_output=True, text=True, check=False)
say("token create exits with", made.returncode, made.stderr.strip()[:300])
cluster.restart(PROGRAM)
if made.returncode:
    verdict([])
expires = json.loads(cluster.api("GET", "/v1/whoami", token=made.stdout.strip()).body)["expires"]
hours = (datetime.datetime.fromisoformat(expires).timestamp() - time.time()) / 3600
verdict([f"the token for an hour lasts {hours:.0f} hours"] * (hours > 1.5))
