#!/usr/bin/env python3
"""A gateway is started with only its two required flags. On an address that isn't a loopback one, which this script gives its own namespace, it must not
take a token, or give out an S3 secret, in the clear. CONTROL=1 adds --require-tls."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, PROGRAM, ByHand, fetch, say, verdict

fleet = ByHand()
subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
first = fleet.children.pop()
first.terminate()
first.wait()
with open(fleet.work + "/log", "w") as log:
    fleet.children.append(subprocess.Popen([PROGRAM, "gateway", *fleet.joining, *["--require-tls"] * CONTROL], stdout=log, stderr=log))
time.sleep(4)
try:
    body = fetch("http://192.0.2.1:7400/v1/access-key", headers={"authorization": "Bearer " + fleet.token}).body
    say("status warns of it:", any(word in fleet.must("status") for word in ("HTTP", "TLS", "in the clear")))
except OSError:
    body = b""
with open(fleet.work + "/log") as log:
    say("its log:", [line.strip() for line in log if not line.startswith("{")])
verdict(["an admin's token and its S3 secret have crossed the network in the clear"] * (b"secret_key" in body))
