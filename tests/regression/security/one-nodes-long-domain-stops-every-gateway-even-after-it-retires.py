#!/usr/bin/env python3
"""One node, with only its own secret, joins once with a `domain` of almost 16 MiB, and is then switched off and retired.
CONTROL=1 gives it a domain of 16 bytes."""
import os, signal, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say, verdict
from by_hand import Fleet, request, until

isolate()
fleet = Fleet(nodes=14, gateways=2, flags=["--dead-after", "4s"]).found()
data = os.urandom(100_000)
blob = fleet.put(data)["id"]

fleet.stop("s0-0")
with open(config := fleet.dir + "/node.toml", "w") as file:
    file.write('domain = "%s"\n' % ("x" * (16 if CONTROL else (16 << 20) - 2000)))
fleet.start("s0-0", "--config", config)
until("its join", lambda: fleet.log("s0-0").count("joined cluster") == 2, 15, fatal=False)
fleet.stop("s0-0", how=signal.SIGKILL)
say("the node is off for good; it held under f shards")
# Through the API, since the command needs `status`. A change then starts by itself, to replace the dead node.
if (answer := request(fleet.gateways["g0"], fleet.token, "POST", "/v1/nodes/retire", '{"names": ["s0-0"]}'))[0] != 200:
    verdict([f"the node can't be retired: {answer}"])
until("its retirement", lambda: "is retired" in fleet.log("c0"), 40, fatal=False) and say("the node has retired")

wrong = []
for command in (["status"], ["token", "list"], ["epoch", "advance", "--supersede"]):
    done = fleet.cli(*command, check=False)
    say(" ".join(command), "exits with", done.returncode, done.stderr.strip()[:150])
    if done.returncode:
        wrong.append(f"`{' '.join(command)}` fails")

fleet.stop("g1", "c0")
fleet.start("c0")
fleet.start("g1")
until("the gateway", lambda: fleet.is_ready("g1"), 20, fatal=False)
for name, which in (("g0", "kept running"), ("g1", "was restarted")):
    read = fleet.get(blob, name)
    saved = request(fleet.gateways[name], fleet.token, "PUT", "/v1/blobs", os.urandom(1000))
    say(f"the gateway that {which}: read {read[0]}, upload {saved[0]}", saved[1][:170] if saved[0] != 201 else "")
    if read != (200, data):
        wrong.append(f"the gateway that {which} answers a read with {read[0]}")
    if saved[0] != 201:
        wrong.append(f"the gateway that {which} answers an upload with {saved[0]}")
verdict(wrong)
