#!/usr/bin/env python3
"""15 shards of 100 die while `put` sends a file in parts. The completion says "send it again", and a detour would take it.
`put` only repeats the completion, and exits with 75. CONTROL=1 has 10 shards die."""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from change_rig import Fleet
from link import Link

isolate()
F = Fleet("--shards", 100, "--tolerate", 10, "--stripe-size", "1MB", "--repair-rate", "10KB")
for i in range(20):
    F.add(f"n{i}", domain=f"rack{i // 2}")
F.found()
master = Path(F.dir, "master")
master.write_bytes(os.urandom(120_000_000))
blob = subprocess.run(["b3sum", "--no-names", master], capture_output=True, text=True, check=True).stdout.strip()

line = Link(7390, F.ports[0], stall_after=60_000_000)
with ThreadPoolExecutor() as pool:
    put = pool.submit(F.cli, "put", master, "--endpoint", "http://127.0.0.1:7390")
    while line.open.is_set() and not put.done():
        time.sleep(0.1)
    time.sleep(1)
    code, parts = F.http("GET", f"/v1/uploads/{blob}")
    is_half_sent = code == 200 and json.loads(parts) and not put.done()
    for name in ["n0", "n1"] + ["n2"] * (not CONTROL):
        F.kill(name)
    line.open.set()
    code, said = put.result()
if not is_half_sent:
    give_up("no part had been saved when the nodes died")
say("put exits with", code, said)
if (fresh := F.put(900_000))[0] != 201:
    give_up(f"a new upload got {fresh}")
if code:
    say("run again, it gives", F.cli("put", master))
verdict([f"put exits with {code}, while the cluster takes uploads"] * (code != 0))
