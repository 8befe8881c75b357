#!/usr/bin/env python3
"""keys-1 again. Two calls with one invocation ID delete the same 150 keys, and are signed in the same second. One key is saved in between. The second call
gets 503, and its retry 200, with that key as deleted. It is still there. CONTROL=1 gives the second call another ID."""
import hashlib, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
import base64
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3 = cluster.client()
s3.must("PUT", "/reels")
xml = ("<Delete>" + "".join(f"<Object><Key>{n}</Key></Object>" for n in range(150)) + "</Delete>").encode()
def delete(call, n):
    return s3("POST", "/reels", xml, {"delete": ""}, {"content-md5": base64.b64encode(hashlib.md5(xml).digest()).decode(),
              "amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={n}"})
for turn in range(40):
    time.sleep(1 - time.time() % 1 + 0.02)
    second, call = int(time.time()), f"id{turn}"
    delete(call, 1).status == 200 or give_up("the first call failed")
    s3.must("PUT", "/reels/149", b"to be deleted")
    if int(time.time() + 0.02) == second:
        break
else:
    give_up("the machine is too slow")
for n in 1, 2, 3:
    answer = delete(call + "'" * CONTROL, n)
    print("try", n, "gets", answer.status)
    if answer.status == 200:
        break
    time.sleep(1)
is_reported = b"<Deleted><Key>149<" in answer.body
is_reported or b"ServiceUnavailable" in answer.body or give_up(answer.body[-300:])
verdict(["149 was reported as deleted, and is still there"] * (is_reported and s3("GET", "/reels/149").status == 200))
