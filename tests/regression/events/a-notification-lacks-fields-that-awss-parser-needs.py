#!/usr/bin/env python3
"""A notification lacks three fields that S3's always have, so AWS's Powertools for Python refuses even a deletion's. CONTROL=1 asks only for the others."""

import sys
from functools import reduce
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import notifications
from token_rig import CONTROL, Cluster, give_up, verdict

cluster = Cluster()
s3 = cluster.boto()
s3.create_bucket(Bucket="reels")
s3.put_object(Bucket="reels", Key="master.mov", Body=b"the master")
s3.delete_object(Bucket="reels", Key="master.mov")
records = notifications(cluster) or give_up("nothing was posted")

needed = ["eventName", "eventTime", "userIdentity.principalId", "responseElements.x-amz-request-id", "s3.bucket.arn", "s3.object.key"]
needed += [] if CONTROL else ["responseElements.x-amz-id-2", "s3.configurationId", "s3.bucket.ownerIdentity.principalId"]
verdict([f"{record['eventName']} has no {path}" for record in records for path in needed
         if not isinstance(reduce(lambda it, name: it.get(name, {}), path.split("."), record), str)])
