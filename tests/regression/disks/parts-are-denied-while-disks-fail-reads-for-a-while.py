#!/usr/bin/env python3
"""Three disks of ten fail their reads for some seconds, and lose nothing. An S3 upload is listed and completed meanwhile.
That may get 503, but its parts must not be denied. CONTROL=1 kills the three nodes for that time instead. Needs strace."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, READS, fail, until

isolate()
cluster = Cluster(nodes=10, gateways=1, flags=["--dead-after", "3s"])
cluster.s3(0, "PUT", "/reels").ok or give_up("the bucket")
upload = cluster.s3(0, "POST", "/reels/a", query={"uploads": ""}).body.decode().split("<UploadId>")[1].split("<")[0]
pieces = [os.urandom(5 << 20), os.urandom(100_000)]
etags = [cluster.s3(0, "PUT", "/reels/a", piece, {"uploadId": upload, "partNumber": at + 1}).headers["etag"] for at, piece in enumerate(pieces)]
xml = "".join(f"<Part><PartNumber>{at + 1}</PartNumber><ETag>{etag}</ETag></Part>" for at, etag in enumerate(etags))
listing = lambda: cluster.s3(0, "GET", "/reels/a", query={"uploadId": upload})
complete = lambda: cluster.s3(0, "POST", "/reels/a", f"<CompleteMultipartUpload>{xml}</CompleteMultipartUpload>".encode(), {"uploadId": upload})
time.sleep(2)
faults = [cluster.kill(node) if CONTROL else fail(cluster, node, READS) for node in cluster.nodes[:3]]
until(lambda: cluster.status().get("margin_shards") == -200, 40) or give_up("the faults did not show")
time.sleep(1)
listed, completed = listing(), complete()
say("ListParts:", listed.status, "with", listed.body.count(b"<Part>"), "parts of 2; the completion:", completed.status, completed.body[38:160])
for node, fault in zip(cluster.nodes, faults):
    cluster.start(node) if CONTROL else cluster.kill(fault)
if not completed.ok:
    until(lambda: listing().body.count(b"<Part>") == 2 and complete().ok, 90, 1) or give_up("it can't be completed afterwards")
say("once the fault is over it is completed, and whole:", cluster.s3(0, "GET", "/reels/a").body == b"".join(pieces))
sys.exit(1 if completed.status == 400 or listed.ok and listed.body.count(b"<Part>") < 2 else 0)
