#!/usr/bin/env python3
"""AWS's CRT client, with its defaults, downloads an empty object. Needs awscrt.
CONTROL=1 gives the object one byte."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
try:
    from awscrt import auth, http as crt_http, s3 as crt
except ImportError:
    give_up("awscrt is not installed")
cluster = Cluster("--nodes", "10")
s3, body = cluster.client(), b"x" if CONTROL else b""
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/render.done", body)
client = crt.S3Client(region="us-east-1", tls_mode=crt.S3RequestTlsMode.DISABLED, credential_provider=auth.AwsCredentialsProvider.new_static(*cluster.key))
request = crt_http.HttpRequest("GET", "/reels/render.done", crt_http.HttpHeaders([("host", s3.host)]))
wrong = []
try:
    client.make_request(type=crt.S3RequestType.GET_OBJECT, request=request, recv_filepath=cluster.work + "/copy").finished_future.result(60)
    open(cluster.work + "/copy", "rb").read() == body or wrong.append("other bytes")
except crt.S3ResponseError as error:
    wrong.append(f"the download failed: {error.status_code} {error.body}")
print("a range beyond the end has Content-Range:", s3("GET", "/reels/render.done", headers={"range": "bytes=5-"}).headers.get("content-range"))
verdict(wrong)
