#!/usr/bin/env python3
"""A power cut takes all nodes but one just as the ledger commits the removal of a delete marker, so only that one has it. A rebuild
leaves that node out. The node turns up, so the operator starts over with it, and the master is back. An editor runs `put --to`, which
finds the file saved and exits with 0. The next rebuild from the same backup skips the removal, as if that answer had been given without
knowing of it, and the key gets 404.

CONTROL=1 lists the node in the first rebuild too."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from rebuild_rig import Fleet, main
from two_ledgers_rig import GRID, ask, client, cut_during, rebuild, serve, serve_without, stop_and_restore

KEY = {"Bucket": "reels", "Key": "master"}


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    s3, witness, file = client(fleet), "node-0", f"{folder}/master"
    Path(file).write_bytes(b"the master")
    s3.create_bucket(Bucket="reels")
    s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
    fleet.cli("put", file, "--to", "s3://reels/")
    marker = s3.delete_object(**KEY)["VersionId"]
    backup = fleet.backup()

    cut_during(fleet, lambda: s3.delete_object(**KEY, VersionId=marker), witness=witness)
    serve_without(fleet, backup, None if CONTROL else witness)
    s3.put_object(Bucket="reels", Key="other", Body=b"any other edit")

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    if ask(s3.get_object, **KEY) != b"the master":
        raise SetUp("no node had the removal")
    done = fleet.cli("put", file, "--to", "s3://reels/")
    say("put --to: exit 0,", (done.stdout + done.stderr).strip())
    fleet.settle()

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    master = ask(s3.get_object, **KEY)
    say("after the third rebuild:", master)
    return master != b"the master"


main(case)
