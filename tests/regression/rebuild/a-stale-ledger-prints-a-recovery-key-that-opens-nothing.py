#!/usr/bin/env python3
"""The ledger's machine freezes, a spare takes over, and the old one wakes up. `key recovery` at its coordinator prints a key, which the ledger that serves
never hears of. Once the nodes have been replaced it opens nothing. CONTROL=1 gives the command to the spare's coordinator."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from keys_rig import Keyed
from rebuild_rig import SMALL, main
from two_ledgers_rig import TwoCopies


class Fleet(TwoCopies, Keyed):
    pass


def case(folder):
    fleet = Fleet(folder, nodes=10, gateways=2, flags=SMALL)
    id = fleet.put(data := os.urandom(2_000_000))
    fleet.fail_over()
    time.sleep(3)
    fleet.wake()
    time.sleep(5)
    fleet.put(b"the spare confirms writes")
    key = lambda word, at: fleet.cli("key", word, "--secret-file", fleet.secret, "--coordinators", at, check=False)
    made = key("recovery", "127.0.0.1:7411" if CONTROL else "127.0.0.2:7410")
    say("`key recovery` exits with", made.returncode, made.stderr.strip())
    if made.returncode:
        return False
    time.sleep(3)
    fleet.stop("coordinator", "gateway-1")
    say("the old machine is stopped. The spare lists:\n" + key("list", "127.0.0.1:7411").stdout)
    fleet.replace_all()
    say("every node is replaced. Now the join secret and the ledger are lost, and the manual's steps follow")
    fleet.stop_all()
    fleet.write_secret(fleet.new_secret(), made.stdout)
    fleet.restore()
    fleet.start_nodes(list(fleet.nodes))
    done = fleet.rebuild_as_advised(list(fleet.nodes))
    if done.returncode:
        return True
    fleet.start_control()
    fleet.ready()
    return fleet.get(id) != (200, data)


main(case)
