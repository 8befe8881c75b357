#!/usr/bin/env python3
"""While `undelete` waits for its answer, two keys change. It acts on both all the same, and exits with 0.

One is saved and deleted, and gets the stale version. The other is tagged, and is replaced.
CONTROL=1 only saves both keys, and they are left alone.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import PROGRAM
from undo_rig import CONTROL, Rig, say, verdict

rig = Rig()
s3, bucket = rig.admin, rig.bucket("reels", versioning=False)
deleted, tagged = {"Bucket": bucket, "Key": "deleted.mov"}, {"Bucket": bucket, "Key": "tagged.mov"}
for name in deleted, tagged:
    s3.put_object(**name, Body=b"draft")
s3.delete_object(**deleted)
s3.put_object(**tagged, Body=b"master")
command = subprocess.Popen([PROGRAM, "undelete", "s3://reels"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                           text=True, env=dict(os.environ, SHARDTIDE_ENDPOINT=rig.gateways[0], SHARDTIDE_TOKEN=rig.token))
for line in command.stdout:
    say(line.rstrip())
    if "[y/N]" in line:
        break
s3.put_object(**deleted, Body=b"master")
if CONTROL:
    s3.put_object(**tagged, Body=b"master", Tagging="approved=yes")
else:
    s3.delete_object(**deleted)
    s3.put_object_tagging(**tagged, Tagging={"TagSet": [{"Key": "approved", "Value": "yes"}]})
say(command.communicate("y\n")[0], "exit", command.returncode)
verdict([f"{key} changed after its line was printed, and is now the draft" for key in ("deleted.mov", "tagged.mov") if rig.read(bucket, key) == b"draft"])
