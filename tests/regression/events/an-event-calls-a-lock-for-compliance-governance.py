#!/usr/bin/env python3
"""A put asks for governance in a bucket whose default is for compliance, and so gets both. A writer then lengthens the
compliance, which nobody can undo. That edit's event has neither its mode nor its date.

With CONTROL=1 the put asks for no retention.
"""

import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, say, verdict

cluster = Cluster()
admin, ada = cluster.boto(), cluster.boto(cluster.grant("ada", "--longest-lock", "90d"))
admin.create_bucket(Bucket="reels", ObjectLockEnabledForBucket=True)
rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}
admin.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": rule})
name, now = {"Bucket": "reels", "Key": "master.mov"}, datetime.now(UTC)
own = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": now + timedelta(days=300)}
ada.put_object(**name, Body=b"master", **({} if CONTROL else own))
until = now + timedelta(days=60)
ada.put_object_retention(**name, Retention={"Mode": "COMPLIANCE", "RetainUntilDate": until})
shown = admin.get_object_retention(**name)["Retention"]
say("S3 shows", shown["Mode"], "until", shown["RetainUntilDate"])
told = {it["what"]: it["command"] for it in cluster.events("s3://reels/master.mov")}
say("the events say", told)
verdict([] if f"COMPLIANCE until {until.date()}" in told["lock"] else ["the event of a lock for compliance says " + told["lock"]])
