#!/usr/bin/env python3
"""The first site lengthens a bucket's default retention. `mirror s3://` says "in step", but the second site goes on giving new masters the old one.
CONTROL=1 sets the long one from the start."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, mirror_to, must, run, say, site, verdict

first, a = site()
second, b = site()
a.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)
trial, real = {"Mode": "GOVERNANCE", "Days": 1}, {"Mode": "COMPLIANCE", "Years": 7}


def retain(default):
    a.put_object_lock_configuration(Bucket="vault", ObjectLockConfiguration={"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": default}})


retain(real if CONTROL else trial)
must(first, *mirror_to(second, url="s3://"))
retain(real)
a.put_object(Bucket="vault", Key="master.mov", Body=b"the master")
code = run(first, *mirror_to(second, url="s3://"))
locks = [it.get_object_retention(Bucket="vault", Key="master.mov")["Retention"] for it in (a, b)]
say("the master's locks:", [(it["Mode"], str(it["RetainUntilDate"].date())) for it in locks])
verdict(["the mirror exited with 0, and the copy has the old default"] * (code == 0 and locks[0]["Mode"] != locks[1]["Mode"]))
