#!/usr/bin/env python3
"""fourth-8, with four nodes more, which are being retired when the ledger is lost. The second rebuild must ask, or else leave a fleet that takes uploads.
CONTROL=1 lets their retirement finish first."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, 12, 1, [*SMALL[:3], "4", *SMALL[4:]], ["--capacity", "40MB", "--disk-kind", "flash"], own_secrets=False)
    blobs = [fleet.put(os.urandom(2_500_000)) for _ in range(16)]
    time.sleep(3)
    nodes, plain = list(fleet.nodes), fleet.rebuild

    def rebuild(*args, **how):
        done = plain(*args, **how)
        return plain(*args, "--retired", "none", **how) if done.returncode and "--retired none" in done.stderr else done

    def recover(names):
        backup = fleet.backup()
        fleet.stop_all()
        fleet.restore(backup)
        fleet.start_nodes(names)
        rebuild_abandoning(fleet, names, show=len(names) > 4)
        fleet.start_control()
        fleet.token = until("a token", lambda: fleet.token_by_secret(f"admin-{len(names)}"))
        until("the gateway", fleet.status)
        fleet.settle()
        time.sleep(3)

    fleet.rebuild = rebuild
    recover(nodes[8:])
    say("four machines are borrowed while the eight are away")
    borrowed = fleet.add(4)
    fleet.advance()
    fleet.put(os.urandom(2_500_000))
    say("the eight turn up, so those are to go back")
    fleet.cli("retire", *borrowed)
    CONTROL and fleet.advance()
    time.sleep(3)
    recover(nodes + borrowed)
    say([line for line in fleet.cli("status").stdout.splitlines() if line.startswith(("Margin", "Nodes", "Space"))], {fleet.get(id)[0] for id in blobs})
    say(fleet.states())
    say("an upload gets", status := fleet.http("PUT", "/v1/blobs", os.urandom(1000))[0])
    return status != 201


main(case)
