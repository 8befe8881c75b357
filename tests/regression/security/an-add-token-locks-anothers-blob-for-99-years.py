#!/usr/bin/env python3
"""An admin has made a bucket with Object Lock, and chosen governance for a day. On the cluster's defaults an `add` token then copies another's object
from a plain bucket into it, with a lock for compliance of 99 years. The admin must still be able to remove those bytes. CONTROL=1 asks for no lock."""

import datetime
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, attempt, say, verdict

cluster = Cluster()
admin, ingest = cluster.boto(), cluster.boto(cluster.grant("ingest", "--role", "add", "--expires", "1h"))
admin.create_bucket(Bucket="scratch")
admin.put_object(Bucket="scratch", Key="render", Body=b"to be deleted next week")
admin.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
admin.put_object_lock_configuration(Bucket="vault", ObjectLockConfiguration={
    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 1}}})
until = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=99 * 365)
lock = {} if CONTROL else {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": until}
made = {"upload": attempt(ingest.put_object, Bucket="vault", Key="upload", Body=b"junk", **lock),
        "copy": attempt(ingest.copy_object, Bucket="vault", Key="copy", CopySource="scratch/render", **lock)}
cluster.must("token", "revoke", "ingest")
say("the token's events:", [(it["what"], it["key"], it["command"]) for it in cluster.events("--by", "ingest")])
wrong = []
for key, answer in made.items():
    if isinstance(answer, dict):
        removed = attempt(admin.delete_object, Bucket="vault", Key=key, VersionId=answer["VersionId"], BypassGovernanceRetention=True)
        wrong += [f"no admin can remove the add token's {key} until {until.year}: {removed}"] * isinstance(removed, str)
verdict(wrong)
