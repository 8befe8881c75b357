#!/usr/bin/env python3
"""A bucket locks new objects for compliance for one day, and longest-lock is 2d. The machine with the gateway and the coordinator comes up ten
years ahead, an editor saves a file with `put --to`, and the clock is set right. The lock must end within two days, or the put be refused.
CONTROL=1 restarts the machine with the right time."""

import datetime
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, attempt, restart_at, say, verdict

cluster = Cluster("--longest-lock", "2d")
admin = cluster.boto()
admin.create_bucket(Bucket="reels", ObjectLockEnabledForBucket=True)
admin.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration={
    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}})
machine = cluster.named("coordinator") + cluster.named("gateway")
children = restart_at(cluster, machine, "+0" if CONTROL else "+3650d")
time.sleep(8)
put = cluster.run("put", cluster.file("draft", b"a draft"), "--to", "s3://reels/", "--retry-for", "30s")
say("put --to exits with", put.returncode, put.stderr.strip())
cluster.set_right(children, machine)
if put.returncode:
    verdict([])
head = admin.head_object(Bucket="reels", Key="draft")
now, until = datetime.datetime.now(datetime.UTC), head["ObjectLockRetainUntilDate"]
say("it is locked for", head["ObjectLockMode"], "until", until)
say("an admin shortens that:", attempt(admin.put_object_retention, Bucket="reels", Key="draft", BypassGovernanceRetention=True,
                                       Retention={"Mode": "COMPLIANCE", "RetainUntilDate": now + datetime.timedelta(hours=25)}))
verdict([f"a default of one day has locked it for {(until - now).days} days"] * (until - now > datetime.timedelta(days=2)))
