#!/usr/bin/env python3
"""A power cut takes the nodes just as the ledger commits a delete and the removal of a version, so neither is confirmed. The ledger is
rebuilt from a backup, and has neither. An editor then tags the one key, and takes the delete marker off the other. The ledger is
rebuilt again from what was left of the first one, which is newer than the backup. The two old edits are not skipped or named:
both keys get 404.

CONTROL=1 rebuilds from the first backup again."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main
from two_ledgers_rig import GRID, ask, client, cut_during, rebuild, serve, stop_and_restore


def shown(s3):
    return [ask(s3.get_object, Bucket=it, Key="master") for it in ("plain", "versions")]


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    s3 = client(fleet)
    for bucket in "plain", "versions":
        s3.create_bucket(Bucket=bucket)
    s3.put_bucket_versioning(Bucket="versions", VersioningConfiguration={"Status": "Enabled"})
    s3.put_object(Bucket="plain", Key="master", Body=b"the master")
    version = s3.put_object(Bucket="versions", Key="master", Body=b"the master")["VersionId"]
    marker = s3.delete_object(Bucket="versions", Key="master")["VersionId"]
    backup = fleet.backup()

    cut_during(fleet, lambda: s3.delete_object(Bucket="plain", Key="master"),
               lambda: s3.delete_object(Bucket="versions", Key="master", VersionId=version))
    remains = fleet.backup()

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    s3.put_object_tagging(Bucket="plain", Key="master", Tagging={"TagSet": [{"Key": "approved", "Value": "yes"}]})
    s3.delete_object(Bucket="versions", Key="master", VersionId=marker)
    before = shown(s3)
    say("confirmed after the first rebuild:", before)
    if before != [b"the master"] * 2:
        raise SetUp("the nodes had one of the edits")

    stop_and_restore(fleet, backup if CONTROL else remains)
    rebuild(fleet)
    serve(fleet)
    after = shown(s3)
    say("after the second:", after)
    return after != before


main(case)
