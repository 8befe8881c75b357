#!/usr/bin/env python3
"""One client, one right clock, x-amz-date and no invocation ID (MinIO's SDKs, rclone 1.60). A long upload of a key is under
way. A delete of the key's old value is held up on the way, is tried again, and succeeds. The upload ends and is confirmed.
Then the delete's first try arrives. CONTROL=1 begins the upload after the delete's retry."""
import http.client, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
s3 = Cluster("--nodes", "10").client()
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/ep1", b"draft")


def begin_upload():
    target, headers = s3.sign("PUT", "/reels/ep1")
    link = http.client.HTTPConnection(s3.host, timeout=30)
    link.request("PUT", target, b"mas", {**headers, "content-length": "6"})
    return link


upload = None if CONTROL else begin_upload()
time.sleep(1.5)
held, signed = s3.sign("DELETE", "/reels/ep1"), time.time()  # What a cut link or a proxy keeps.
time.sleep(2)
print("the delete's retry:", s3.must("DELETE", "/reels/ep1"))
upload = upload or begin_upload()
time.sleep(0.5)
upload.send(b"ter")
upload.getresponse().status == 200 or give_up("the upload failed")
print("the upload: 200; the key has", s3.must("GET", "/reels/ep1").body)
time.sleep(signed + 11 - time.time())
late = http.client.HTTPConnection(s3.host, timeout=30)
late.request("DELETE", held[0], None, held[1])
print("the delete's first try, 11 s late:", late.getresponse().status)
now = s3("GET", "/reels/ep1")
verdict([] if now.body == b"master" else [f"the confirmed master is gone: {now}"])
