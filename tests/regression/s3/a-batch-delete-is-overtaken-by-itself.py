#!/usr/bin/env python3
"""A batch deletes all 101 versions of a key, the null one last, and has `Shardtide-Since`. Nobody else edits anything, yet the
null version is refused for a later edit, which is the batch's own.

CONTROL=1 has 100 versions, which take one transaction.
"""

import json
import sys
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig = Rig()
rig.admin.put_object(Bucket=rig.bucket("reels", versioning=False), Key="cut.mov", Body=b"draft")
rig.versioning("reels", "Enabled")
rig.admin.delete_objects(Bucket="reels", Delete={"Objects": [{"Key": "cut.mov"}] * (99 if CONTROL else 100)})
null, markers = rig.versions("reels")
xml = "".join(f"<Object><Key>cut.mov</Key><VersionId>{it}</VersionId></Object>" for it in markers + null)
ask = urllib.request.Request(rig.gateways[0] + "/v1/since", headers={"authorization": f"Bearer {rig.token}"})
since = {"shardtide-since": json.load(urllib.request.urlopen(ask))["since"]}
answer = rig.client().must("POST", "/reels", f"<Delete>{xml}</Delete>".encode(), {"delete": ""}, since)
left = rig.versions("reels")
verdict([f"the batch got {answer}, and has left {left}"] * any(left))
