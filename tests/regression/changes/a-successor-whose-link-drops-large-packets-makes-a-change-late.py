#!/usr/bin/env python3
"""One new machine takes over from an old one. Its link drops full-sized packets and passes small ones, as after a wrong MTU
on a switch's port or a tunnel. So every call that would bring it slivers times out. It holds under f shards.
With CONTROL=1 its link is sound."""
import json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from machines import main, until


def case(site):
    site.start_postgres()
    site.deploy(machines=11, flags=["--auto-epoch", "never"])
    for _ in range(12):
        site.put(os.urandom(4_000_000))
    site.add_node("s12")
    until("the new node", lambda: any(it["name"] == "s12-0" and not it["fault"] for it in site.status()["nodes"]))
    site.cli("retire", "s1-0")
    if not CONTROL:
        peers = ",".join(site.machines[it].ip for it in site.nodes.values())
        site.machines["s12"].filter(f"ip saddr {{ {peers} }} meta length gt 1400 drop", f"ip daddr {{ {peers} }} meta length gt 1400 drop")
    bound = json.loads(site.cli("epoch", "plan", "--json").stdout)["bound_seconds"]
    site.cli("epoch", "advance")
    began = time.time()
    until("the change to finish", lambda: not site.status()["changing"], 200)
    took, status = time.time() - began, site.status()
    newcomer = next(it for it in status["nodes"] if it["name"] == "s12-0")
    say(f"the bound was {bound:.1f} s, and the change took {took:.1f} s")
    say(f"s12-0 stores {newcomer['stored_bytes']} bytes, and its fault is {newcomer['fault']}", *status["warnings"])
    return took > bound + 3


main(case)
