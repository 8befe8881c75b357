#!/usr/bin/env python3
"""With versioning, a deletion and its undoing are both posted as `ObjectRemoved:Delete`, and the first names no marker. A catalog that follows S3's rules loses the file.
CONTROL=1 removes the version itself."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from delivery_rig import keys, notifications
from token_rig import CONTROL, Cluster, say, verdict

cluster = Cluster()
s3, name = cluster.boto(), {"Bucket": "reels", "Key": "master.mov"}
s3.create_bucket(Bucket="reels")
s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
version = s3.put_object(**name, Body=b"the master")["VersionId"]
s3.delete_object(**name, VersionId=version if CONTROL else s3.delete_object(**name)["VersionId"])

# The key's versions and markers, the newest last, as a receiver of S3's notifications keeps them.
catalog = []
for record in notifications(cluster):
    what, of = record["eventName"], record["s3"]["object"].get("versionId")
    say(what, of)
    if what.startswith("ObjectCreated") or what.endswith("DeleteMarkerCreated"):
        catalog.append((of, what))
    elif what == "ObjectRemoved:Delete":
        catalog = [it for it in catalog if of and it[0] != of]
is_listed = bool(catalog) and catalog[-1][1].startswith("ObjectCreated")
verdict(["the notifications say that the master is gone for good, and it is there"] * (is_listed != bool(keys(cluster))))
