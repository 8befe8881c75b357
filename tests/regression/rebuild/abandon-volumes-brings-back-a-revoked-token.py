#!/usr/bin/env python3
"""A token is revoked while most nodes are off, and `token revoke` confirms it. Then the ledger and the three nodes that were up are lost.
The rebuild, with --abandon-volumes, reports no missing edit, and the token works again. CONTROL=1 revokes it with all nodes up."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from by_hand import Fleet, back_up, lose_ledger, rebuild, request, until

isolate()
fleet = Fleet(flags=["--shards", 100, "--tolerate", 10]).found()
eve = fleet.cli("token", "create", "eve", "--role", "admin").stdout.strip()
assert fleet.s3("PUT", "/reels")[0] == 200
[fleet.put(os.urandom(100_000)) for _ in range(8)]
time.sleep(3)
backup = back_up(fleet, "backup")
up, off = fleet.nodes[:3], fleet.nodes[3:]
if not CONTROL:
    fleet.stop(*off, how=signal.SIGKILL)
say("token revoke exits with 0:", fleet.cli("token", "revoke", "eve").stdout.strip())
use = lambda: request(fleet.gateways["g0"], eve, "GET", "/v1/status")[0]
time.sleep(2)
say("eve gets", use())
lose_ledger(fleet, backup)
import re
volumes = re.search(r"--abandon-volumes ([0-9,]+)", rebuild(fleet, off).stderr) or give_up("the rebuild was not refused")
rebuild(fleet, off, "--abandon-volumes", volumes[1], "--abandon-fragments", "--abandon-blobs").returncode and give_up("the rebuild")
fleet.start("c0"), fleet.start("g0")
until("an answer", lambda: use() in (200, 401))
time.sleep(3)
say("eve gets", code := use())
made = fleet.cli("token", "create", "mallory", "--role", "admin", token=eve, check=False)
say("eve's `token create` exits with", made.returncode, made.stderr)
sys.exit(1 if code == 200 else 0)
