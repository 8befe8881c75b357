#!/usr/bin/env python3
"""An `add` token puts a file again, with a short retention of its own, when the first version has less left than the
bucket's default for compliance. It gets that version, and so not the default. To leave it less, this raises the default.

With CONTROL=1 the second put asks for no retention.
"""

import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, say, verdict

cluster = Cluster()
admin, ingest = cluster.boto(), cluster.boto(cluster.grant("ingest", "--role", "add"))
admin.create_bucket(Bucket="reels", ObjectLockEnabledForBucket=True)
name, now = {"Bucket": "reels", "Key": "master.mov"}, datetime.now(UTC)


def put_under_default(days, **lock):
    rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": days}}
    admin.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
    version = ingest.put_object(**name, Body=b"master", **lock)["VersionId"]
    until = admin.get_object_retention(**name, VersionId=version)["Retention"]["RetainUntilDate"]
    say(f"with a default of {days} days the put gets {version}, which is locked until {until}")
    return until - now


own = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": now + timedelta(hours=2)}
put_under_default(1, **own)
left = put_under_default(30, **({} if CONTROL else own))
verdict([] if left > timedelta(days=29) else [f"the default is 30 days, and the put's version is locked for {left}"])
