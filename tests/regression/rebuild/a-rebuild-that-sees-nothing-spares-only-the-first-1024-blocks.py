#!/usr/bin/env python3
"""A route round the fix of manual-3. The cluster has used over 1,024 blocks of stripe numbers: here one earlier rebuild has skipped them.
The ledger is lost with no backup, and the nodes start while their storage gives zeros. The operator gives the volumes up. The storage
works again, and editors upload. A second rebuild, after --delete-after and well within the 7 days, must bring the old blobs back.

CONTROL=1 leaves out the earlier rebuild."""
import os, signal, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import FaultyDisk, Fleet, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--shards", "4", "--tolerate", "1", "--delete-after", "3s", "--auto-epoch", "never"], ["--disk-kind", "flash"])

    command = fleet.rebuild_command
    fleet.rebuild_command = lambda *args: command(*args, "--delete-after", "3s")

    def serve(token):
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(token))
        until("the gateway", fleet.status)

    if not CONTROL:
        fleet.put(b"so that there is something to rebuild")
        fleet.stop_all()
        fleet.restore()
        fleet.start_nodes(fleet.nodes)
        rebuild_abandoning(fleet, fleet.nodes)
        serve("first")
        fleet.settle()
    old = [fleet.put(os.urandom(100_000)) for _ in range(12)]
    time.sleep(2)
    fleet.stop_all()
    fleet.restore()
    disk = FaultyDisk(fleet, folder + "/data")
    disk.set("lie", f"zeros 0 {1 << 60} */!(identity*|*.secret)")
    fleet.start_nodes(fleet.nodes)
    time.sleep(2)
    say("given up with", rebuild_abandoning(fleet, fleet.nodes))
    fleet.stop_all()
    disk.clear("lie")
    fleet.start_nodes(fleet.nodes)
    serve("second")
    fleet.ready()
    new = [until("an upload", lambda: fleet.put(os.urandom(100_000))) for _ in range(12)]
    fleet.stop("gateway-0", how=signal.SIGTERM)
    time.sleep(15)
    say([line[-70:] for line in fleet.log("node-1").splitlines() if "deleted" in line])

    fleet.stop_all()
    fleet.restore()
    fleet.start_nodes(fleet.nodes)
    time.sleep(2)
    say("rebuilt with", rebuild_abandoning(fleet, fleet.nodes))
    serve("third")
    fleet.ready()
    say("the old and new blobs get", answers := [[fleet.get(id)[0] for id in it] for it in (old, new)])
    return set(sum(answers, [])) != {200}


main(case)
