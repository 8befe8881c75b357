#!/usr/bin/env python3
"""13 machines in ten racks, of which one has four. Each machine's node.toml has its `domain`, as deploy/node.toml shows. `scripts/fleet up` passes
--domain HOST, which beats the file without a word. `status` gives no warning, and the loss of that rack loses a blob.
CONTROL=1 starts the same nodes from the same files without the script."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, isolate, say
from by_hand import until
from fleet_script import Hosts

isolate()
storage = [f"127.2.3.{it + 1}" for it in range(13)]
rack = {host: f"rack-{max(0, n - 3)}" for n, host in enumerate(storage)}
fleet = Hosts({"127.2.1.1": "coordinator", "127.2.2.1": "gateway"} | dict.fromkeys(storage, "node"))
for host in storage:
    open(f"machines/{host}/node.toml", "a").write(f'domain = "{rack[host]}"\n')
    if CONTROL:
        fleet.machines[host] = subprocess.Popen(
            [PROGRAM, "node", "--config", f"machines/{host}/node.toml", "--secret-file", f"machines/{host}/{host}-0.secret", "--name", f"{host}-0",
             "--listen", f"{host}:7420", "--coordinators", "127.2.1.1:7410", "--data-dir", fleet.data(host)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
fleet.up(*(it for it in fleet.lines if it not in fleet.machines))
if until("", lambda: any(it.poll() is not None for it in fleet.machines.values()), 2, fatal=False):
    say("the script refuses the key")
    sys.exit(0)
fleet.found()
data = os.urandom(20_000_000)
blob = fleet.put(data)["id"]
time.sleep(2)
status = fleet.status()
nodes = [it for it in status["nodes"] if it["address"].split(":")[0] in storage[:4]]
say(f"rack-0 has {sum(it['shards'] for it in nodes)} shards, where f is 10, and its nodes' domains are {[it['domain'] for it in nodes]}")
say("warnings:", [it for it in status["warnings"] if "domain" in it])
fleet.cut(*storage[:4])
code, body = fleet.get(blob)
say(f"the rack is lost, and the blob gets {code}", body[:200] * (code != 200))
sys.exit(0 if body == data else 1)
