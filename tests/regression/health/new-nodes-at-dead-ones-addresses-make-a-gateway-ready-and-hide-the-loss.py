#!/usr/bin/env python3
"""Three of ten nodes die. Their replacements, with new names and secrets, get the same addresses. Nothing can be read or saved.
The gateway must not be ready, and `status` must have its `Lost` line. CONTROL=1 gives the replacements other addresses."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, until


def case(folder):
    fleet, names = Fleet(folder, 10, 1, SMALL + ["--dead-after", "3s"]), ["node-0", "node-1", "node-2"]
    blob = fleet.put(os.urandom(90_000))
    time.sleep(3)
    fleet.stop(*names)
    until("their deaths", lambda: {fleet.states()[it] for it in names} == {"dead"})
    for nth, name in enumerate(names):
        new = f"new-{nth}"
        fleet.nodes[new] = f"127.0.0.1:{9000 + nth}" if CONTROL else fleet.nodes[name]
        fleet.cli("secret", "node", new, fleet.data(new) + ".secret", "--secret-file", fleet.secret)
        os.mkdir(fleet.data(new))
        fleet.start_node(new)
    until("the new nodes", lambda: len(fleet.states()) == 13)
    time.sleep(6)
    polls = [time.sleep(0.5) or (fleet.http("GET", "/readyz")[0], fleet.http("GET", "/readyz/reads")[0], bool(fleet.status()["lost_blobs"])) for _ in range(10)]
    say("/readyz, /readyz/reads, and whether status has a lost blob:", {it: polls.count(it) for it in set(polls)})
    say("a read gets", read := fleet.get(blob)[0])
    print(*fleet.cli("status", check=False).stdout.splitlines()[:4], sep="\n")
    return read != 200 and polls.count((503, 503, True)) < 8


main(case)
