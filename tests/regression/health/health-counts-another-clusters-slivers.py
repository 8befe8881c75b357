#!/usr/bin/env python3
"""As fleet-5: two clusters have one join secret, and emptied machines are moved from the first to the second with their names,
secrets and addresses. With three of ten gone, the first's blob is lost. Its `/health` must say so, and its `fsck` must end.

CONTROL=1 gives the second cluster a secret of its own."""
import json, os, shutil, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import Fleet, request, run, until

isolate()
flags, moved = ["--shards", 100, "--tolerate", 10, "--auto-epoch", "never", "--dead-after", "3s"], ["s0-0", "s1-0", "s2-0"]

def found(fleet):
    fleet.start("c0")
    fleet.start("g0")
    fleet.token = fleet.cli("token", "create", "admin", "--role", "admin", *fleet.join()).stdout.strip()
    for count, name in enumerate(fleet.nodes, 1):
        fleet.start(name)
        until(name, lambda: len((fleet.status() or {}).get("nodes", [])) == count)
    fleet.cli("epoch", "advance", "--wait")
    until("the gateway", lambda: fleet.is_ready("g0"))

def command(*words):
    try:
        done = run(*words, endpoint=f"http://{old.gateways['g0']}", token=old.token, timeout=15)
        say(f"`{words[0]}` exits with {done.returncode}:", (done.stdout + done.stderr).strip()[-200:].replace("\n", " "))
        return done.returncode
    except subprocess.TimeoutExpired:
        say(f"`{words[0]}` has not ended after 15 s")

old = Fleet(flags=flags)
found(old)
data = os.urandom(100_000)
blob = old.put(data)["id"]
old.stop(*moved)
new = Fleet(flags=flags, net=2, secret=None if CONTROL else old.secret)
for name in [] if CONTROL else moved:
    shutil.copy(f"{old.dir}/{name}.secret", new.dir)
new.address = lambda name: Fleet.address(old if name in moved else new, name)
found(new)
for _ in range(20):
    new.put(os.urandom(100_000))
time.sleep(4)
code, body = request(old.gateways["g0"], old.token, "GET", f"/v1/blobs/{blob}/health")
say("70 shards have the blob, and a read gets", old.get(blob)[0], "; its health:", code, body)
fsck = command("fsck")
sys.exit(1 if code == 200 and json.loads(body)["stripes"][0]["readable"] > 70 or fsck in (0, None) else 0)
