#!/usr/bin/env python3
"""`aws s3 cp s3://B/K s3://B/K --storage-class STANDARD_IA`, which is how S3 changes an object's class, gets 400.

CONTROL=1 copies to another key.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, verdict

rig = Rig("--shards", "20", "--tolerate", "2")
source = {"Bucket": rig.bucket("reels", versioning=False), "Key": "film.mov"}
target = {**source, "Key": "copy.mov"} if CONTROL else source
rig.admin.put_object(**source, Body=b"master", Metadata={"cut": "final"})
try:
    rig.admin.copy_object(**target, CopySource=source, StorageClass="STANDARD_IA")
except rig.admin.exceptions.ClientError as refusal:
    verdict([str(refusal)])
verdict(["the metadata has gone"] * (rig.admin.head_object(**target)["Metadata"] != {"cut": "final"}))
