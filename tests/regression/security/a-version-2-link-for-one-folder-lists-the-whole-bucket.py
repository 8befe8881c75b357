#!/usr/bin/env python3
"""boto3, on its defaults, signs a link that lists the folder `trailers/`. Its holder takes the prefix out of the URL, and must not see other
folders' keys. CONTROL=1 signs with version 4."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, fetch, say, verdict

cluster = Cluster()
admin = cluster.boto(**({"signature_version": "s3v4"} if CONTROL else {}))
admin.create_bucket(Bucket="reels")
for key in "trailers/one", "unannounced/sequel":
    admin.put_object(Bucket="reels", Key=key, Body=b"x")
link = admin.generate_presigned_url("list_objects", {"Bucket": "reels", "Prefix": "trailers/"})
for url in link, re.sub("prefix=[^&]*&", "", link):
    answer = fetch(url)
    say(answer.status, keys := re.findall("<Key>(.*?)</Key>", answer.body.decode()))
verdict(["the link for trailers/ has listed unannounced/sequel"] * ("unannounced/sequel" in keys))
