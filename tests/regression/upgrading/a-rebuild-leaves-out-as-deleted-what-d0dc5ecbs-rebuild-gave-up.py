#!/usr/bin/env python3
"""d0dc5ecb's rebuild gives blobs up, since three disks are away, and marks them as deleted. The cluster is
upgraded and backed up, as the changelog says. The disks turn up, their nodes are told "rebuild it again with
this node", and that is done from the latest backup. Every sliver is there, and the blobs are left out.

OLD_SHARDTIDE is d0dc5ecb. CONTROL=1 has the new program make the first rebuild too; CONTROL=old stays on d0dc5ecb."""
import os, signal, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, OLD, PROGRAM, say
from rebuild_rig import Fleet, SMALL, main, rebuild_abandoning, until


def case(folder):
    fleet = Fleet(folder, nodes=10, flags=SMALL, program=OLD)
    blobs = {fleet.put(data): data for data in (os.urandom(1_500_000) for _ in range(5))}
    first_backup = fleet.backup()
    everybody = list(fleet.nodes)
    away, here = everybody[:3], everybody[3:]

    say("the ledger is lost, and three disks are away")
    fleet.stop_all()
    fleet.restore(first_backup)
    fleet.program = PROGRAM if CONTROL else OLD
    fleet.start_nodes(here)
    rebuild_abandoning(fleet, here)

    say("the upgrade, and its backup")
    fleet.stop_all(signal.SIGTERM)
    fleet.program = OLD if os.environ.get("CONTROL") == "old" else PROGRAM
    fleet.start_control()
    fleet.start_nodes(here)
    fleet.ready()
    latest_backup = fleet.backup()

    say("the disks turn up")
    fleet.start_node(away[0])
    until("its refusal", lambda: fleet.procs[away[0]].poll() is not None)
    say(fleet.log(away[0]).splitlines()[-1])
    fleet.stop_all(signal.SIGTERM)
    fleet.restore(latest_backup)
    fleet.start_nodes(everybody)
    if fleet.rebuild_as_advised(everybody).returncode:
        say("it was refused, which loses nothing")
        return False
    fleet.start_control()
    fleet.ready()
    fleet.token = until("a token", lambda: fleet.token_by_secret("another"))
    answers = {id: until("an answer", lambda: (lambda it: it[0] != 503 and it)(fleet.get(id))) for id in blobs}
    say("the certified blobs, which nobody has deleted, get", [it[0] for it in answers.values()])
    return any(answers[id] != (200, data) for id, data in blobs.items())


main(case)
