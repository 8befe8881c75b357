#!/usr/bin/env python3
"""A route round the fix of last-2. The ledger is lost, and the nodes start while their storage gives garbage. The rebuild refuses, and
names --abandon-volumes. With that it refuses again, for the backup's blobs, and says to run it again once the disks are well. The
operator mends the storage, restarts the nodes, and runs it again with NO flag. Every edit since the backup must be there.

CONTROL=1 leaves out the refused run with the flag. HOW=garbage|zeros|eio."""
import os, re, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import FaultyDisk, Fleet, main, until


def case(folder):
    fleet = Fleet(folder, nodes=4, flags=["--shards", "4", "--tolerate", "1"], node_flags=["--disk-kind", "flash"])
    assert fleet.s3("PUT", "/reels")[0] == 200 and fleet.s3("PUT", "/reels/0", b"a rough cut" * 9000)[0] == 200
    time.sleep(2)
    backup = fleet.backup()
    objects = {f"/reels/{it}": os.urandom(100_000) for it in range(4)}
    assert all(fleet.s3("PUT", key, data)[0] == 200 for key, data in objects.items())
    time.sleep(2)
    fleet.stop_all()
    fleet.restore(backup)
    disk = FaultyDisk(fleet, folder + "/data")
    disk.set("lie", f"{os.environ.get('HOW', 'garbage')} 0 {1 << 60} */!(identity*|*.secret)")
    fleet.start_nodes(fleet.nodes)
    time.sleep(3)
    asked = re.search(r"--abandon-volumes [\d,]+", fleet.rebuild(fleet.nodes).stderr)
    if not asked:
        raise SetUp("the first run wasn't refused")
    if not CONTROL and not fleet.rebuild(fleet.nodes, *asked[0].split()).returncode:
        raise SetUp("the second run wasn't refused")
    fleet.stop_all()
    disk.clear("lie")
    say("the storage works, and the nodes are restarted")
    fleet.start_nodes(fleet.nodes)
    until("the rebuild", lambda: time.sleep(3) or not fleet.rebuild(fleet.nodes).returncode, 30)
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("second"))
    fleet.ready()
    fleet.settle()
    answers = {key: fleet.s3("GET", key)[:2] for key in objects}
    wrong = {key: it[0] == 200 and "the old value" or it[0] for key, it in answers.items() if it != (200, objects[key])}
    say("wrong answers:", wrong)
    return bool(wrong)


main(case)
