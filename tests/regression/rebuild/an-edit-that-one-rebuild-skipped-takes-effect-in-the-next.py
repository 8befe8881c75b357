#!/usr/bin/env python3
"""A power cut takes all nodes but one just as the ledger commits a delete, so only that one has it, and it is never confirmed. A rebuild
leaves that node out, and an editor tags the key. The node turns up, so the operator starts over with it, and that rebuild rightly
skips the delete. Then the node's disk is swapped, and it heals. The next rebuild from the same backup carries the delete out.

CONTROL=1 swaps another node's disk."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main
from two_ledgers_rig import GRID, ask, client, cut_during, rebuild, serve, serve_without, stop_and_restore

KEY = {"Bucket": "reels", "Key": "master"}


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    s3, (witness, *others) = client(fleet), fleet.nodes
    s3.create_bucket(Bucket="reels")
    s3.put_object(**KEY, Body=b"the master")
    backup = fleet.backup()

    cut_during(fleet, lambda: s3.delete_object(**KEY), witness=witness)
    serve_without(fleet, backup, witness)
    s3.put_object_tagging(**KEY, Tagging={"TagSet": [{"Key": "approved", "Value": "yes"}]})

    stop_and_restore(fleet, backup)
    if "Skipping an edit" not in rebuild(fleet).stderr:
        raise SetUp("no node had the delete")
    serve(fleet)
    fleet.whole()
    say("after the second rebuild:", ask(s3.get_object, **KEY))

    swapped = others[0] if CONTROL else witness
    fleet.wipe(swapped)
    fleet.start_node(swapped, wait=True)
    time.sleep(2)
    fleet.whole()

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    master = ask(s3.get_object, **KEY)
    say("after the third:", master)
    return master != b"the master"


main(case)
