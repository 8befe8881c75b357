#!/usr/bin/env python3
"""nginx, with its defaults, is before two gateways. The first carries out one `delete_object` of boto3, and its connection breaks before the answer.
Another editor sees the 404, and saves a master with If-None-Match. nginx sends the request to the second gateway. The master is then deleted by
the same call. CONTROL=1 has `proxy_next_upstream off`, so that only boto3 retries. Needs boto3 and nginx."""
import atexit, os, shutil, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, boto, isolate
from relay import Relay

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10", "--gateways", "2")
other, work, ports = cluster.client(1), cluster.work, [urlsplit(it).port for it in cluster.s3]
other.must("PUT", "/reels"), other.must("PUT", "/reels/ep1", b"draft")
seen = []
def meanwhile():
    seen.extend([other("GET", "/reels/ep1").status, other("PUT", "/reels/ep1", b"MASTER", headers={"if-none-match": "*"}).status])
Relay(9002, ports[0], lose=lambda it: it.startswith(b"DELETE"), meanwhile=meanwhile)
open(work + "/nginx.conf", "w").write(f"""user root; daemon off; master_process off; pid {work}/pid; error_log {work}/log; events {{}}
http {{ log_format it '$request_method $http_amz_sdk_request: $upstream_status'; access_log {work}/access it; client_body_temp_path {work}/body; proxy_temp_path {work}/proxy;
  upstream gateways {{ server 127.0.0.1:9002; server 127.0.0.1:{ports[1]}; }}
  server {{ listen 127.0.0.1:9001; location / {{ proxy_pass http://gateways; proxy_set_header Host $http_host; proxy_http_version 1.1;
    {"proxy_next_upstream off;" * CONTROL} }} }} }}""")
nginx = subprocess.Popen([shutil.which("nginx") or give_up("no nginx"), "-e", work + "/log", "-c", work + "/nginx.conf"])
atexit.register(lambda: (nginx.kill(), nginx.wait()))
time.sleep(2)
s3 = boto(cluster, "http://127.0.0.1:9001")
try:
    s3.delete_object(Bucket="reels", Key="ep1")
except s3.exceptions.ClientError as error:
    error.response["Error"]["Code"] == "ServiceUnavailable" or give_up(error)
time.sleep(0.5), print(open(work + "/access").read(), end="")
seen == [404, 200] or give_up(f"the other editor got {seen}")
verdict([] if (now := value(other, "/reels/ep1")) == b"MASTER" else [f"one call has deleted both the draft and the master: {now}"])
