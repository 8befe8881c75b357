#!/usr/bin/env python3
"""An admin gives a new bucket a default lock for compliance by mistake. Object Lock can't be turned off, so she deletes the empty
bucket and makes a plain one of that name. Later the ledger's database comes up empty under its coordinator, and is rebuilt.
The same command is then run once more. Afterwards the plain bucket has Object Lock, and locks every upload for 50 years.

CONTROL=1 runs the rebuild once."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import Fleet, main
from two_ledgers_rig import GRID, ask, client, rebuild, serve, stop_and_restore


def case(folder):
    fleet = Fleet(folder, 5, 1, GRID)
    s3 = client(fleet)
    s3.create_bucket(Bucket="scratch", ObjectLockEnabledForBucket=True)
    rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Years": 50}}
    s3.put_object_lock_configuration(Bucket="scratch", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
    s3.delete_bucket(Bucket="scratch")
    s3.create_bucket(Bucket="scratch")
    s3.put_object(Bucket="scratch", Key="draft", Body=b"a draft")
    before = ask(s3.get_object_lock_configuration, Bucket="scratch")
    say("before:", before)
    time.sleep(3)

    say("the database comes up empty")
    stop_and_restore(fleet, None)
    fleet.start_control()
    time.sleep(3)
    fleet.stop_all()
    fleet.start_nodes(list(fleet.nodes))
    for _ in range(1 if CONTROL else 2):
        rebuild(fleet)
    serve(fleet)

    after = ask(s3.get_object_lock_configuration, Bucket="scratch")
    say("after:", after)
    version = s3.put_object(Bucket="scratch", Key="render", Body=b"a render").get("VersionId", "null")
    say("a new upload has", ask(s3.get_object_retention, Bucket="scratch", Key="render"))
    say("an admin deletes it:", ask(s3.delete_object, Bucket="scratch", Key="render", VersionId=version))
    return after != before


main(case)
