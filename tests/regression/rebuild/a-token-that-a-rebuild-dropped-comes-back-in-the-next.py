#!/usr/bin/env python3
"""A rebuild with a gap in the record drops every older token. An editor then leaves, and the token can't be revoked, since there is none.
A backup turns up, and the second rebuild brings that token back without a word. CONTROL=1 has no gap, so the token is kept, and is revoked."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from by_hand import Fleet, back_up, lose_ledger, rebuild, request, until

isolate()
fleet = Fleet(flags=["--shards", 100, "--tolerate", 10]).found()
eve = fleet.cli("token", "create", "eve", "--role", "admin").stdout.strip()
assert fleet.s3("PUT", "/reels")[0] == 200 and fleet.s3("PUT", "/reels/master", b"master")[0] == 200
use = lambda: request(fleet.gateways["g0"], eve, "GET", "/v1/status")[0]
# The gap is a change of the join secret here. A record that is over 30 days old has one too.
fleet.cli("secret", f"{fleet.dir}/new")
old, new = open(fleet.secret).read(), open(f"{fleet.dir}/new").read()
for lines in () if CONTROL else (old + new, new + old, new):
    open(fleet.secret, "w").write(lines)
    fleet.stop_all()
    fleet.start_all()
    until("the gateway", lambda: fleet.is_ready("g0"))
assert fleet.s3("PUT", "/reels/second", b"second")[0] == 200
backup = back_up(fleet, "backup")

def again(backup, admin):
    lose_ledger(fleet, backup)
    rebuild(fleet, fleet.nodes).returncode and give_up("the rebuild")
    fleet.start("c0"), fleet.start("g0")
    until("the gateway", lambda: fleet.is_ready("g0"))
    fleet.token = fleet.cli("token", "create", admin, "--role", "admin", *fleet.join()).stdout.strip()
    until("the new token", fleet.status)

again(None, "admin-2")
done = fleet.cli("token", "revoke", "eve", check=False)
say(f"`token revoke eve` exits with {done.returncode}: {done.stderr.strip()}; eve gets", use())
again(backup, "admin-3")
say("after the second rebuild eve gets", code := use(), "\n" + fleet.cli("token", "list").stdout)
sys.exit(1 if code == 200 else 0)
