#!/usr/bin/env python3
"""S3 lets a rule's tag have a key alone, and mc leaves an empty value out. That gets `MalformedXML`, so mc can add no rule to a bucket that has such a one.
CONTROL=1 writes the empty value."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, verdict

cluster = Cluster()
s3 = cluster.client()
s3.must("PUT", "/reels")
tag = "<Key>scratch</Key>" + "<Value></Value>" * CONTROL
rule = f"<Rule><ID>scratch</ID><Status>Enabled</Status><Filter><Tag>{tag}</Tag></Filter><Expiration><Days>7</Days></Expiration></Rule>"
answer = s3("PUT", "/reels", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode(), {"lifecycle": ""})
if answer.status != 200:
    verdict([str(answer)])
verdict(["the rule has lost its tag"] * (s3.must("GET", "/reels", query={"lifecycle": ""}).tag("Key") != "scratch"))
