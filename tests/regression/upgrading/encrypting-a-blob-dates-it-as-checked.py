#!/usr/bin/env python3
"""A plain blob is uploaded again in parts, and a sliver of a part rots before the completion. `stat` then says that the blob was checked after that, though
nothing has read it. CONTROL=1 leaves out the plain copy.

It needs 8a78b3d5 in $OLD_SHARDTIDE.
"""

import datetime
import os
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, SetUp, say
from keys_rig import upgraded
from rebuild_rig import SMALL, main

DATA = os.urandom(12 << 20)


def files(fleet):
    return {it: it.read_bytes() for it in Path(fleet.data("node-3")).glob("log*")}


def case(folder):
    def before(fleet):
        fleet.s3("PUT", "/reels")
        fleet.s3("PUT", "/reels/master", b"other bytes" if CONTROL else DATA)

    fleet = upgraded(folder, before, flags=SMALL, node_flags=["--disk-kind", "flash"])
    # An archive's scrub takes a month to come round.
    fleet.cli("settings", "repair-rate", "20KB")
    time.sleep(2)
    earlier = files(fleet)
    upload = re.search(rb"<UploadId>(.*?)<", fleet.s3("POST", "/reels/master", query={"uploads": ""})[1])[1].decode()
    etag = fleet.s3("PUT", "/reels/master", DATA, {"uploadId": upload, "partNumber": 1})[2]["etag"]
    time.sleep(1)
    for file, now in files(fleet).items():
        start = len(earlier.get(file, b"").rstrip(b"\0"))
        if (end := len(now.rstrip(b"\0"))) > start + 1_000_000:
            with open(file, "r+b") as disk:
                disk.seek((start + end) // 2)
                disk.write(b"rot" * 100)
                disk.flush()
                os.fsync(disk.fileno())
    rotted = datetime.datetime.now(datetime.UTC)
    say("a sliver of the part rots at", rotted)
    time.sleep(3)
    body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    status, answer, _ = fleet.s3("POST", "/reels/master", body.encode(), {"uploadId": upload})
    if status != 200 or b"<Error>" in answer:
        say("the completion is refused:", answer)
        return False
    say(fleet.cli("stat", "s3://reels/master").stdout, fleet.cli("fixity", "s3://reels").stdout)
    checked = fleet.json("stat", "s3://reels/master")[0].get("last_checked")
    fleet.cli("settings", "repair-rate", "50MB")
    fsck = fleet.cli("fsck", "s3://reels/master", check=False)
    say("`fsck` exits with", fsck.returncode, fsck.stdout, fsck.stderr)
    is_unread = "1 degraded" in fsck.stdout
    if CONTROL and not is_unread:
        raise SetUp("fsck has found no rot")
    return is_unread and checked and datetime.datetime.fromisoformat(checked) > rotted


main(case)
