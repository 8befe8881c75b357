#!/usr/bin/env python3
"""`put --to` of a draft of 25 MB is held up at its last request, and a master is uploaded meanwhile. The command must fail,
and leave the master. Here the cluster has the draft's bytes already: under another key, or under this one with another date.

CONTROL=1 puts drafts that the cluster doesn't have.
"""

import os
import sys
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from undo_rig import CONTROL, Rig, give_up, say, verdict

rig, wrong = Rig(), []
rig.bucket("reels", versioning=False)
file = Path(rig.work, "draft.mov")


def case(key, known_as):
    masters = []

    def upload_master_before(request):
        if request.startswith(b"POST /v1/buckets/reels/object ") and not masters:
            masters.append(rig.admin.put_object(Bucket="reels", Key=key, Body=b"master"))

    file.write_bytes(os.urandom(25_000_000))
    if not CONTROL and (done := rig.run("put", file, "--to", f"s3://reels/{known_as}")).returncode:
        give_up(done.stderr)
    os.utime(file, (1e9, 1e9))
    _relay, url = rig.relay(urlsplit(rig.gateways[0]).port, hold=upload_master_before)
    done = rig.run("put", file, "--to", f"s3://reels/{key}", "--endpoint", url)
    if not masters:
        give_up(f"no request was held up: {done.stderr}")
    left = rig.read("reels", key)
    say(f"{key}: put exits with {done.returncode}, and the key has {len(left)} bytes")
    if left != b"master":
        wrong.append(f"{key}: the draft has replaced a master whose upload began later")


case("copied", "elsewhere")
case("touched", "touched")
verdict(wrong)
