#!/usr/bin/env python3
"""A token reads most of a master by copying it into a part of an upload of its own, and fetching that. The access log or the events must name the
master, or its ID, among what that token did. CONTROL=1 reads the same range with GetObject."""

import glob
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, give_up, say, verdict

cluster = Cluster()
admin, guest = cluster.client(), cluster.boto(cluster.grant("guest", "--role", "add"))
admin.must("PUT", "/reels")
blob = admin.must("PUT", "/reels/unreleased", b"the whole film.").headers["x-shardtide-content-id"]
own = {"Bucket": "reels", "Key": "notes"}
if CONTROL:
    read = guest.get_object(Bucket="reels", Key="unreleased", Range="bytes=0-13")
else:
    upload = {**own, "UploadId": guest.create_multipart_upload(**own)["UploadId"]}
    etag = guest.upload_part_copy(**upload, PartNumber=1, CopySource="reels/unreleased", CopySourceRange="bytes=0-13")["CopyPartResult"]["ETag"]
    guest.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    read = guest.get_object(**own)
say("the token has read", read["Body"].read())
time.sleep(1)
lines = [line for path in glob.glob(cluster.dir + "/**/gateway*.log", recursive=True) for line in Path(path).read_text().splitlines() if '"by":"guest"' in line]
if not lines:
    give_up("no access log")
say("its lines:", [(it["operation"], it["path"]) for it in map(json.loads, lines)])
record = "".join(lines) + json.dumps(cluster.events("--by", "guest"))
verdict(["nothing tells that it has read reels/unreleased"] * ("unreleased" not in record and blob not in record))
