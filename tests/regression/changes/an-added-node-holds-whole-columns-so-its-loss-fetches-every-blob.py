#!/usr/bin/env python3
"""Under Red Stuff, the loss of one node that was added to a fleet is rebuilt by fetching every stripe whole.

Default n, f and code. 20 nodes get a 21st, which later dies and is replaced.
CONTROL=1 founds the fleet with all 21.
"""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, isolate, say
from change_rig import Fleet

os.environ.setdefault("CODE", "redstuff")  # The figures below are that code's.

isolate()
F = Fleet("--dead-after", "3s", "--delete-after", "3s", "--auto-epoch", "never")
first = int(os.environ.get("NODES", 20))
for i in range(first + CONTROL):
    F.add(f"n{i}")
F.found()
if not CONTROL:
    F.add(f"n{first}")
    F.joined([f"n{first}"])
    F.must("epoch", "advance", "--wait")
F.preload(12, 20_000_000)
time.sleep(3)
lost = F.nodes()[f"n{first}"]
F.kill(lost["name"])
F.add("next")
F.joined(["next"])
F.until(lambda status: any(node["state"] == "dead" for node in status["nodes"]), 30, "it is not dead")
F.must("retire", lost["name"])
plan = json.loads(F.must("epoch", "plan", "--json"))
total = lambda metric: sum(F.metrics(name).get(metric, 0) for name in F.procs if name[0] == "n")
received = lambda: total('shardtide_network_received_bytes_total{purpose="rebuild"}')
before = received()
F.must("epoch", "advance", "--wait")
ratio = (received() - before) / plan["rebuild_bytes"]
say(f"{lost['shards']} shards with {plan['rebuild_bytes'] / 1e6:.0f} MB were lost, of an archive of {F.status()['bytes'] / 1e6:.0f} MB.",
    f"The plan foresaw {plan['rebuild_network_bytes'] / 1e6:.0f} MB of traffic. It took {(received() - before) / 1e6:.0f} MB, or {ratio:.2f} times the loss,",
    f"and {total('shardtide_survivor_decodes_total') + total('shardtide_whole_stripe_decodes_total'):.0f} whole decodes of 12 stripes. Reads: {F.read_all()}")
sys.exit(1 if ratio > 1.5 else 0)
