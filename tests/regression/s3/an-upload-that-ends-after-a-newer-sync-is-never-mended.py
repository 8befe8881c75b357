#!/usr/bin/env python3
"""As overlapping-syncs-leave-an-old-file-with-a-newer-date.py, but the slow run's requests are made by hand, so that no timing matters.
CONTROL=1 leaves the second run out. Needs the AWS CLI."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3 = cluster.client()
sync = lambda: subprocess.run(["aws", "s3", "sync", "--quiet", src, "s3://reels"], env=cluster.env()).returncode and give_up("a run has failed")
s3.must("PUT", "/reels"), os.mkdir(src := cluster.work + "/src")
upload = {"uploadId": s3.must("POST", "/reels/ep1", query={"uploads": ""}).tag("UploadId")}
etag = s3.must("PUT", "/reels/ep1", b"draft!", {**upload, "partNumber": 1}).headers["etag"]
time.sleep(2)
open(src + "/ep1", "wb").write(b"master")
time.sleep(2)
CONTROL or sync()
done = s3("POST", "/reels/ep1", f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode(), upload)
done.status in (200, 400) or give_up(done)
sync()
verdict([] if value(s3, "/reels/ep1") == b"master" else ["sync has exited with 0, and the archive has the old version"])
