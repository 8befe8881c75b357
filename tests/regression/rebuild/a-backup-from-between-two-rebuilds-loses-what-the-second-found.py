#!/usr/bin/env python3
"""A power cut takes the nodes just as the ledger commits the removal of a delete marker. The ledger is rebuilt from a backup, which
lacks that, and is backed up. It is rebuilt again from what was left of the first one, and the master is back. An editor runs `put --to`,
which finds the file saved and exits with 0. After a rebuild from the newest backup the key gets 404.

CONTROL=1 takes the older backup for that."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main
from two_ledgers_rig import GRID, ask, client, cut_during, rebuild, serve, stop_and_restore

KEY = {"Bucket": "reels", "Key": "master"}


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    s3, file = client(fleet), f"{folder}/master"

    def shown_after_rebuild(backup):
        stop_and_restore(fleet, backup)
        rebuild(fleet)
        serve(fleet)
        fleet.settle()
        say("the key gives", shown := ask(s3.get_object, **KEY))
        return shown

    Path(file).write_bytes(b"the master")
    s3.create_bucket(Bucket="reels")
    s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
    fleet.cli("put", file, "--to", "s3://reels/")
    marker = s3.delete_object(**KEY)["VersionId"]
    older = fleet.backup()
    cut_during(fleet, lambda: s3.delete_object(**KEY, VersionId=marker))
    remains = fleet.backup()

    if shown_after_rebuild(older) != "NoSuchKey":
        raise SetUp("the nodes had the removal")
    s3.put_object(Bucket="reels", Key="other", Body=b"any other edit")
    time.sleep(3)
    newest = fleet.backup()

    if shown_after_rebuild(remains) != b"the master":
        raise SetUp("the ledger didn't have the removal")
    fleet.cli("put", file, "--to", "s3://reels/")
    return shown_after_rebuild(older if CONTROL else newest) != b"the master"


main(case)
