#!/usr/bin/env python3
"""A bucket is deleted, and its name is given to somebody else, as the scope of a new token. That token undeletes the earlier
owner's objects and reads them, though it may not even see their events.

CONTROL=1 has the new owner make its bucket first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
name = {"Bucket": rig.bucket("dailies", versioning=False), "Key": "unreleased.mov"}
rig.admin.put_object(**name, Body=b"another studio's film")
rig.admin.delete_object(**name)
rig.admin.delete_bucket(Bucket="dailies")
token = rig.run("token", "create", "newcomer", "--scope", "dailies").stdout.strip() or give_up("no token")
newcomer = rig.client(key=rig.key_of(token))
if CONTROL:
    newcomer.must("PUT", "/dailies")
say("its events:", repr(rig.run("events", "s3://dailies", token=token).stdout))
plan = rig.run("undelete", "s3://dailies", "--yes", token=token).stdout
got = newcomer("GET", "/dailies/unreleased.mov")
verdict([f"the new token is shown: {plan.strip()}"] * ("unreleased.mov" in plan) + [f"it reads {got.body}"] * (got.status == 200))
