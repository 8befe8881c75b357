#!/usr/bin/env python3
"""With `scripts/fleet`, the second ledger's machine is lost. As docs/fleet.md says, its line is taken out, and the
other two are restarted. Later it boots again, and streams under the name that is now the third's. So commits go on
without the third, which is next in line. When the primary is lost and the third is promoted, it lacks certificates,
and the cluster is down until it has been rebuilt.

CONTROL=1 leaves the second off. SHARDTIDE_FLEET names scripts/fleet."""
import glob, json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from by_hand import request, until
from fleet_script import Hosts

isolate()
first, second, third = servers = [f"127.2.1.{it}" for it in (1, 2, 3)]
storage = [f"127.2.3.{it + 1}" for it in range(10)]
fleet = Hosts(dict.fromkeys(servers, "ledger coordinator") | {"127.2.2.1": "gateway"} | dict.fromkeys(storage, "node")).found()
upload = lambda: request(fleet.gateways["g0"], fleet.token, "PUT", "/v1/blobs", os.urandom(1000), timeout=25)
streams = lambda host: open(f"{host}.log").read().count("started streaming")
until("the third to follow", lambda: streams(third))

say("the second is lost; its line is taken out, and the other two are restarted")
fleet.cut(second)
del fleet.lines[second]
fleet.pack()
fleet.down(first, third)
fleet.up(first, third)
until("uploads", lambda: upload()[0] == 201, 90)

if not CONTROL:
    say("it boots again")
    before = streams(second)
    fleet.up(second)
    until("", lambda: streams(second) > before, 20, fatal=False)
    time.sleep(3)
    say("status warns:", fleet.status()["warnings"])

say("the third reboots")
fleet.down(third)
code, body = upload()
say("an upload gets", code)
saved = [json.loads(body)["id"]] if code == 201 else []
say("the primary is lost, and the next in line is promoted")
fleet.cut(first)
fleet.up(third)
until("the promotion", lambda: fleet.script("promote", fleet.data(third)).returncode == 0, 30)
# It is the only server that is left.
fleet.lines.pop(first)
fleet.pack()
fleet.down(third)
fleet.up(third)
is_well = until("", lambda: upload()[0] == 201, 30, fatal=False)
code, body = upload()
say(f"an upload gets {code}", "" if code == 201 else body[:220], "The last blob gets", [fleet.get(it)[0] for it in saved])
sys.exit(0 if is_well else 1)
