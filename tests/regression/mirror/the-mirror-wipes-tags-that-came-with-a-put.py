#!/usr/bin/env python3
"""An editor at the second site sets an object's tags with CopyObject. The next run of the mirror wipes them, though the original hasn't changed.
CONTROL=1 sets them with PutObjectTagging."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, mirror_to, must, run, say, site, token, verdict

first, a = site()
second, b = site()
forth = token(second, "mirror", "--role", "write")
key = {"Bucket": "reels", "Key": "cut.mov"}
wanted = {"status": "approved", "keep": "forever"}

a.put_object(**key, Body=b"the cut", ContentType="video/quicktime")
a.put_object_tagging(**key, Tagging={"TagSet": [{"Key": "status", "Value": "draft"}]})
must(first, *mirror_to(second, token=forth))
time.sleep(1.5)

if CONTROL:
    b.put_object_tagging(**key, Tagging={"TagSet": [{"Key": name, "Value": it} for name, it in wanted.items()]})
else:
    b.copy_object(**key, CopySource=key, MetadataDirective="REPLACE", ContentType="video/quicktime",
                  TaggingDirective="REPLACE", Tagging="status=approved&keep=forever")
code = run(first, *mirror_to(second, token=forth))
tags = {it["Key"]: it["Value"] for it in b.get_object_tagging(**key)["TagSet"]}
say("the second site has", tags)
verdict([f"the editor's tags are gone, and the mirror exited with {code}"] * (tags != wanted))
