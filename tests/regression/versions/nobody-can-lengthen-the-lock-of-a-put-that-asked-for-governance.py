#!/usr/bin/env python3
"""A bucket locks for compliance for 30 days. A writer puts a master with a year of governance, and must then be able to lengthen that
to two years. CONTROL=1 gives the bucket a default for governance."""

import datetime
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, attempt, say, verdict

cluster = Cluster()
admin, writer = cluster.boto(), cluster.boto(cluster.grant("writer"))
now, year, master = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=365), {"Bucket": "reels", "Key": "master"}
admin.create_bucket(Bucket="reels", ObjectLockEnabledForBucket=True)
admin.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration={
    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE" if CONTROL else "COMPLIANCE", "Days": 30}}})
writer.put_object(**master, Body=b"a master", ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate=now + year)
say("it shows", admin.get_object_retention(**master)["Retention"])
wrong = []
for who, client, more in ("the writer", writer, {}), ("an admin who bypasses governance", admin, {"BypassGovernanceRetention": True}):
    answer = attempt(client.put_object_retention, **master, **more, Retention={"Mode": "GOVERNANCE", "RetainUntilDate": now + 2 * year})
    wrong += [f"{who} can't lengthen it: {answer}"] * isinstance(answer, str)
verdict(wrong)
