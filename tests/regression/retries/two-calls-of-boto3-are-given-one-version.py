#!/usr/bin/env python3
"""Two jobs with one token put the same file to a versioned key with boto3, one of them over a slow line. Each must get a
version of its own. The slow job then removes the version that it was given, and the other's must still be there.

No request is lost or repeated, and the clocks are right. CONTROL=1 lets the slow put end before the other begins.
"""

import io
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig = Rig()
cut, master, others = {"Bucket": rig.bucket("reels"), "Key": "cut"}, b"master" * 1000, []


def other_job():
    others.append(rig.admin.put_object(**cut, Body=master)["VersionId"])


class SlowLine(io.BytesIO):
    is_sending = False

    def read(self, size=-1):
        if not self.is_sending:
            return super().read(size)
        time.sleep(0.5)
        if self.tell() == 1000 and not others and not CONTROL:
            other_job()
        return super().read(500)


slow_job, body = rig.boto(), SlowLine(master)
slow_job.meta.events.register("before-send.s3.PutObject", lambda **_: setattr(body, "is_sending", True))
own = slow_job.put_object(**cut, Body=body)["VersionId"]
if CONTROL:
    other_job()
if not others:
    give_up("the puts did not overlap")
slow_job.delete_object(**cut, VersionId=own)
is_kept = rig.read("reels", "cut", others[0]) == master
say(f"the jobs were given {own} and {others[0]}; the bucket now has {rig.versions('reels')[0]}")
verdict([] if is_kept else ["one job removed its own version, and the other's confirmed version went with it"])
