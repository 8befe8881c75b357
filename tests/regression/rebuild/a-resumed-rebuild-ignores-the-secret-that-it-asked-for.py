#!/usr/bin/env python3
"""The join secret has been changed once, and the ledger is lost with no backup. The rebuild says to put the earlier secret in the file, and stops
at a fragment that an interrupted upload has left, having replaced nothing. The operator adds the secret and --abandon-fragments, as told. The second run
doesn't look at the record of edits again, and the names are lost. CONTROL=1 has both secrets in the file from the first run."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from by_hand import Fleet, request, until

isolate()
fleet = Fleet(flags=["--shards", 100, "--tolerate", 10]).found()
data = os.urandom(10_000)
assert fleet.s3("PUT", "/reels")[0] == 200 and fleet.s3("PUT", "/reels/master", data)[0] == 200
fleet.cli("secret", f"{fleet.dir}/new")
old, new = open(fleet.secret).read(), open(f"{fleet.dir}/new").read()
for lines in (old + new, new + old, new):
    open(fleet.secret, "w").write(lines)
    fleet.stop_all()
    fleet.start_all()  # This renews each node's own secret.
    until("the gateway", lambda: fleet.is_ready("g0"))
say("s3://reels/master is saved, and the join secret has been changed")

# The power fails during an upload, which has reached some of the nodes.
fleet.put(os.urandom(100_000))
for node in fleet.nodes[3:]:
    fleet.running[node].send_signal(signal.SIGSTOP)
request(fleet.gateways["g0"], fleet.token, "PUT", "/v1/blobs", os.urandom(3_000_000), timeout=3)
fleet.stop_all(signal.SIGKILL)
for name in os.listdir(f"{fleet.dir}/ledger"):
    os.remove(f"{fleet.dir}/ledger/{name}")
for node in fleet.nodes:
    fleet.start(node)
time.sleep(2)

rebuild = ["ledger", "rebuild", "--ledger", fleet.ledger, "--secret-file", fleet.secret, "--nodes", ",".join(map(fleet.address, fleet.nodes))]
open(fleet.secret, "w").write(new + old if CONTROL else new)
done = fleet.cli(*rebuild, check=False)
say(f"the first run exits with {done.returncode}:\n{done.stderr}")
if "--abandon-fragments" not in done.stderr:
    give_up("the first run found no fragment")
open(fleet.secret, "w").write(new + old)
done = fleet.cli(*rebuild, "--abandon-fragments")
say(f"with the earlier secret in the file, the second exits with 0:\n{done.stderr}{done.stdout}")
fleet.start("c0")
fleet.start("g0")
until("the gateway", lambda: fleet.is_ready("g0"))
say("the admin's token gets", request(fleet.gateways["g0"], fleet.token, "GET", "/v1/status")[0])
fleet.token = fleet.cli("token", "create", "admin-2", "--role", "admin", *fleet.join()).stdout.strip()
until("the new token", fleet.status)
code, body = fleet.s3("GET", "/reels/master")
if (code, body) != (200, data):
    say(f"BUG: s3://reels/master gets {code}: {body.decode()}")
    sys.exit(1)
say("s3://reels/master is back")
