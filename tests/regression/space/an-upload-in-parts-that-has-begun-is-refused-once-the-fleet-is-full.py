#!/usr/bin/env python3
"""Three uploads are half sent: one in a single request, one in native parts and one in S3 parts. Other
editors then fill the fleet to just over 80%. All three have begun, so all three must go on.

CONTROL=1 stops the other editors at 60%."""
import http.client, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, isolate, say
from outage_rig import Cluster, b3

isolate()
import re
cluster = Cluster(nodes=10, gateways=1, node_flags=["--disk-kind", "flash", "--capacity", "60MB"])
half = 5 << 20
whole, native, s3 = (os.urandom(half + 100_000) for _ in range(3))
uploads = f"/v1/uploads/{b3(native)}"

single = http.client.HTTPConnection("127.0.0.1", cluster.ports[0], timeout=60)
single.request("PUT", "/v1/blobs", whole[:half], {"Authorization": f"Bearer {cluster.admin}", "Content-Length": str(len(whole))})
cluster.http(0, "PUT", uploads + "/parts/1", native[:half]).ok or give_up("the first native part")
cluster.s3(0, "PUT", "/reels").ok or give_up("no bucket")
upload_id = re.search(rb"<UploadId>(.*?)<", cluster.s3(0, "POST", "/reels/a", query={"uploads": ""}).body)[1].decode()
cluster.s3(0, "PUT", "/reels/a", s3[:half], {"uploadId": upload_id, "partNumber": 1}).ok or give_up("the first S3 part")
say("three uploads are half sent")

fill, goal = (lambda: cluster.status()["fill"]), 0.6 if CONTROL else 0.8
for _ in range(200):
    if fill() >= goal:
        break
    cluster.http(0, "PUT", "/v1/blobs", os.urandom(20_000_000 if fill() < goal - 0.25 else 3_000_000))
    time.sleep(0.5)
time.sleep(4)
goal <= fill() < 0.89 or give_up(f"the fill is {fill()}")
say(f"the fleet is {fill():.0%} full; a new upload gets", cluster.http(0, "PUT", "/v1/blobs", b"new").status)

single.send(whole[half:])
status = single.getresponse().status
say("the rest of the single request:", status)
status == 201 or give_up("not even that went on")
def with_retries(send):
    for _ in range(10):
        if (answer := send()).status != 503:
            break
        time.sleep(1)
    return answer
answers = {
    "native": with_retries(lambda: cluster.http(0, "PUT", uploads + "/parts/2", native[half:])),
    "S3": with_retries(lambda: cluster.s3(0, "PUT", "/reels/a", s3[half:], {"uploadId": upload_id, "partNumber": 2})),
}
for kind, answer in answers.items():
    say(f"the last {kind} part, of 100 KB:", answer)
sys.exit(0 if all(answer.ok for answer in answers.values()) else 1)
