#!/usr/bin/env python3
"""Two copies of the ledger, with no node failed and every clock right. Drafts in parts are being completed when the ledger's machine
freezes, and their clients give up. A spare takes over, and confirms the abort of each upload. The old machine wakes up, commits the
completions, and confirms none. After the rebuild the aborted drafts have replaced the masters.

CONTROL=1 also puts each master again."""

import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say
from rebuild_rig import main
from two_ledgers_rig import GRID, TwoCopies, client, in_some_run, rebuild, serve, stop_and_restore

KEYS = [f"cut-{n}" for n in range(192)]
EDITORS = 48


def case(folder):
    fleet = TwoCopies(folder, 5, 2, GRID)
    s3, uploads = client(fleet), {}
    s3.create_bucket(Bucket="reels")

    def begin(key):
        fleet.s3("PUT", f"/reels/{key}", b"the master", gateway=1)
        upload = s3.create_multipart_upload(Bucket="reels", Key=key)["UploadId"]
        uploads[key] = upload, s3.upload_part(Bucket="reels", Key=key, UploadId=upload, PartNumber=1, Body=f"a draft of {key}")["ETag"]

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(begin, KEYS))
    time.sleep(3)
    backup, done = fleet.backup(), []

    def complete(keys):
        with suppress(OSError):
            for key in keys:
                upload, etag = uploads[key]
                body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
                done.append(fleet.s3("POST", f"/reels/{key}", body.encode(), {"uploadId": upload}, gateway=1))

    editors = [threading.Thread(target=complete, args=[KEYS[n::EDITORS]]) for n in range(EDITORS)]
    [it.start() for it in editors]
    while len(done) < len(KEYS) / 3 and any(it.is_alive() for it in editors):
        time.sleep(0.001)
    # The coordinator stops first, so that each editor has a call in its socket when the rest of the machine does.
    os.kill(fleet.procs["coordinator"].pid, signal.SIGSTOP)
    time.sleep(0.5)
    fleet.fail_over()
    [it.join() for it in editors]

    aborted = [key for key in KEYS if fleet.s3("GET", f"/reels/{key}")[1] == b"the master"]
    for key in aborted:
        s3.abort_multipart_upload(Bucket="reels", Key=key, UploadId=uploads[key][0])
        if CONTROL:
            s3.put_object(Bucket="reels", Key=key, Body=b"the master")
    say(len(aborted), "keys still have their master, and their uploads' aborts are confirmed")
    fleet.wake()
    # With this the old gateway sends its ledger's rows to the nodes.
    say("an upload by ID at the stale copy gets", fleet.http("PUT", "/v1/blobs", b"a clip", gateway=1)[0])

    stop_and_restore(fleet, backup)
    rebuild(fleet)
    serve(fleet)
    wrong = [answer for key in aborted if (answer := fleet.s3("GET", f"/reels/{key}")[:2]) != (200, b"the master")]
    say(len(wrong), "masters have been replaced:", wrong[:4])
    return bool(wrong)


main(in_some_run(case))
