#!/usr/bin/env python3
"""The answer to one upload of AWS's CRT client is lost, and another editor saves a master. Up to awscrt 0.27.6 at least, its retry has the same ID and
`attempt=1`, and is signed anew. By default this script sends those two requests itself. CLIENT=crt uses the real one
(pip install boto3==1.40.50 awscrt==0.27.6). HOW=delete deletes instead. WAIT is how long the connection hangs before it breaks.
CONTROL=1 numbers the retry, as awscrt 0.38 does."""
import os, sys, time, uuid
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import S3, value
from s3_rig import Cluster, isolate
from relay import Relay

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
other, deletes, seen = cluster.client(), os.environ.get("HOW") == "delete", []
other.must("PUT", "/reels"), other.must("PUT", "/reels/ep1", b"old")
def meanwhile():
    seen.extend([other("GET", "/reels/ep1"), other("PUT", "/reels/ep1", b"the MASTER").status])
    time.sleep(float(os.environ.get("WAIT", 1.2)))
relay = Relay(9001, urlsplit(cluster.s3[0]).port, lose=lambda it: b" /reels/ep1" in it, meanwhile=meanwhile)
if os.environ.get("CLIENT") == "crt":
    import awscrt.auth, botocore.session
    from s3transfer.crt import BotocoreCRTRequestSerializer, CRTTransferManager, create_s3_crt_client
    os.environ.update(cluster.env())
    client = create_s3_crt_client("us-east-1", awscrt.auth.AwsCredentialsProvider.new_static(*cluster.key), use_ssl=False, num_threads=1)
    manager = CRTTransferManager(client, BotocoreCRTRequestSerializer(botocore.session.Session(), {"region_name": "us-east-1", "endpoint_url": "http://127.0.0.1:9001"}))
    open(cluster.work + "/ep1", "wb").write(b"draft")
    try:
        (manager.delete("reels", "ep1") if deletes else manager.upload(cluster.work + "/ep1", "reels", "ep1")).result()
    except Exception as error:
        print("the call fails:", error)
else:
    s3, call = S3("http://127.0.0.1:9001", cluster.key), str(uuid.uuid4())
    for number in 1, 1 + CONTROL:
        try:
            sdk = {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={number}", "user-agent": "CRTS3NativeClient/0.1.x"}
            print(s3("DELETE", "/reels/ep1", headers=sdk) if deletes else s3("PUT", "/reels/ep1", b"draft", headers=sdk))
        except OSError as error:
            print(repr(error))
for head in relay.log:
    if words := [it for it in head.decode().lower().splitlines() if it.startswith(("amz-sdk", "x-amz-date"))]:
        print(*words, sep=", ")
seen and (seen[0].status == 404 if deletes else seen[0].body == b"draft") and seen[1] == 200 or give_up(f"the other editor got {seen}")
verdict([] if (now := value(other, "/reels/ep1")) == b"the MASTER" else [f"one call has taken effect before the master and after it: {now}"])
