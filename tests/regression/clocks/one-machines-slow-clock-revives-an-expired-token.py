#!/usr/bin/env python3
"""A token and a link have expired, and are refused. The machine with the gateway and the coordinator then comes up with its clock ten minutes
slow, while all ten nodes have the right time. Both must still be refused. CONTROL=1 restarts it with the right time."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, fetch, give_up, restart_at, say, verdict

cluster = Cluster()
admin = cluster.boto(signature_version="s3v4")
admin.create_bucket(Bucket="reels")
admin.put_object(Bucket="reels", Key="master", Body=b"a master")
token = cluster.grant("freelancer", "--expires", "3s")
s3 = cluster.client(key=cluster.key_of(token))
link = admin.generate_presigned_url("get_object", {"Bucket": "reels", "Key": "master"}, ExpiresIn=3)


def statuses():
    return {"the expired link": fetch(link).status,
            "the expired token's listing": cluster.api("GET", "/v1/buckets/reels/objects", token=token).status,
            "its GetObject": s3("GET", "/reels/master").status,
            "its DeleteObject": s3("DELETE", "/reels/master").status}


time.sleep(6)
say("after the expiry:", before := statuses())
if set(before.values()) - {401, 403}:
    give_up("they are not refused")
restart_at(cluster, cluster.named("coordinator") + cluster.named("gateway"), "+0" if CONTROL else "-10m")
time.sleep(8)
say("after the restart:", after := statuses(), "; /readyz:", fetch(cluster.gateways[0] + "/readyz").status)
say("status mentions a clock:", "clock" in cluster.must("status"))
verdict([f"{what} got {status}" for what, status in after.items() if status < 300])
