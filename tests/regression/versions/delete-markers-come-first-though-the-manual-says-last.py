#!/usr/bin/env python3
"""versioning.md says that a page of versions has its delete markers after its other versions. They come before them.

It passes if the page is in S3's order, or as the manual says, or the manual no longer says so. CONTROL=1 deletes nothing.
"""

import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from replay_rig import CONTROL, boto, say, start, verdict

cluster = start()
s3, master = boto(cluster), {"Bucket": "reels", "Key": "master.mov"}
s3.create_bucket(Bucket="reels")
s3.put_bucket_versioning(Bucket="reels", VersioningConfiguration={"Status": "Enabled"})
s3.put_object(**master, Body=b"draft")
if not CONTROL:
    s3.delete_object(**master)
s3.put_object(**master, Body=b"master")
order = re.findall("<(Version|DeleteMarker)>", cluster.client().must("GET", "/reels", query={"versions": ""}).body.decode())
say("the page has", order)
promised = "delete markers after its other versions" in Path(os.environ["SHARDTIDE_SOURCE"], "docs/versioning.md").read_text()
verdict(["an old marker comes before the current version"] if promised and order[0] == "DeleteMarker" else [])
