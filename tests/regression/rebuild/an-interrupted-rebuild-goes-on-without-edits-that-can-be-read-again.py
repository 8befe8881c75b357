#!/usr/bin/env python3
"""The nodes' storage gives garbage for a part of the record of edits. The rebuild refuses, and names --abandon-edits. The operator
adds that, thinks better of it during the scan, and presses Ctrl-C. The storage is mended, the nodes are restarted, and the rebuild is
run again with NO flag. It must have every edit, or refuse.

A proxy in front of PostgreSQL only times the Ctrl-C. CONTROL=1 leaves out the interrupted run."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import FaultyDisk, Fleet, interrupt, main, until


def case(folder):
    fleet = Fleet(folder, 4, 1, ["--shards", "4", "--tolerate", "1"], ["--disk-kind", "flash"], postgres=True)
    assert fleet.s3("PUT", "/reels")[0] == 200 and fleet.s3("PUT", "/reels/0", b"a rough cut")[0] == 200
    time.sleep(1)
    backup = fleet.backup()
    # The newest edits stay in the `marks` file. A node that can't read those counts as missing, which is another refusal.
    objects = {f"/reels/{it}": os.urandom(1000) for it in range(100)}
    assert all(fleet.s3("PUT", key, data)[0] == 200 for key, data in objects.items())
    fleet.stop_all()
    fleet.restore(backup)
    disk = FaultyDisk(fleet, folder + "/data")
    disk.set("lie", "garbage 0 1048576 */edits-1")
    fleet.start_nodes(fleet.nodes)
    if "--abandon-edits" not in fleet.rebuild(fleet.nodes).stderr:
        raise SetUp("the first run didn't ask for --abandon-edits")
    if not CONTROL:
        interrupt(fleet.rebuild_command(fleet.nodes, "--abandon-edits"), b"DELETE FROM found_stripes WHERE")
    fleet.stop_all()
    disk.clear("lie")
    say("the storage works, and the nodes are restarted")
    fleet.start_nodes(fleet.nodes)
    if fleet.rebuild(fleet.nodes).returncode:
        return False
    fleet.start_control()
    fleet.token = until("a token", lambda: fleet.token_by_secret("second"))
    fleet.ready()
    answers = {key: fleet.s3("GET", key)[:2] for key in objects}
    wrong = {key: it[0] == 200 and "the old value" or it[0] for key, it in answers.items() if it != (200, objects[key])}
    say("wrong answers:", wrong)
    return bool(wrong)


main(case)
