#!/usr/bin/env python3
"""An editor's copy in parts is under way when its source is taken down. The copy is completed afterwards, with no byte sent, and everybody can read the file again.
CONTROL=1 aborts the copy."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, say, verdict
from line_rig import start
from s3_client import value

cluster, s3 = start()
editor, reader = cluster.boto(cluster.grant("editor", "--role", "write")), cluster.grant("reader", "--role", "read")
data = os.urandom(12_000_000)
answer = s3.must("PUT", "/reels/leaked.mov", data)
id = next(it for name, it in answer.headers.items() if "content-id" in name)
to = {"Bucket": "reels", "Key": "copy.mov"}
to["UploadId"] = editor.create_multipart_upload(**to)["UploadId"]
parts = [{"PartNumber": nth, "ETag": editor.upload_part_copy(**to, PartNumber=nth, CopySource="reels/leaked.mov", CopySourceRange=f"bytes={span}")["CopyPartResult"]["ETag"]}
         for nth, span in enumerate(["0-5999999", "6000000-11999999"], 1)]
s3.must("DELETE", "/reels/leaked.mov")
say("rm --all:", cluster.must("rm", "--all", id))
time.sleep(2)
read = lambda: cluster.api("GET", f"/v1/blobs/{id}", token=reader)
(status := read().status) in (403, 404, 410) or give_up(f"the takedown is not in force: {status}")
try:
    editor.abort_multipart_upload(**to) if CONTROL else editor.complete_multipart_upload(**to, MultipartUpload={"Parts": parts})
except editor.exceptions.ClientError as error:
    say("refused:", error)
by_id, by_name = read(), value(cluster.client(key=cluster.key_of(reader)), "/reels/copy.mov")
say("a reader got", status, "and now gets", by_id.status)
verdict(["a reader gets the file by its ID"] * (by_id.body == data) + ["a reader gets the file under the copy's name"] * (by_name == data))
