#!/usr/bin/env python3
"""In a versioned bucket, `undelete` gives a version the tags that it had when it was covered, and not those confirmed since.

CONTROL=1 sets the tags before the deletion.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from replay_rig import CONTROL, boto, give_up, say, start, verdict

cluster = start()
s3, master = boto(cluster), {"Bucket": "reels", "Key": "master.mov"}
final = [{"Key": "status", "Value": "final"}]
s3.create_bucket(Bucket="reels")
s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
version = s3.put_object(**master, Body=b"the master", Tagging="status=scratch")["VersionId"]
steps = [lambda: s3.delete_object(**master), lambda: s3.put_object_tagging(**master, VersionId=version, Tagging={"TagSet": final})]
for step in reversed(steps) if CONTROL else steps:
    step()
say("the version's tags:", s3.get_object_tagging(**master, VersionId=version)["TagSet"])
done = cluster.run("undelete", "s3://reels/master.mov", "--yes")
if done.returncode:
    give_up(done.stderr)
tags = s3.get_object_tagging(**master)["TagSet"]
say("after undelete:", tags)
verdict([] if tags == final else ["the object came back with tags that had been replaced"])
