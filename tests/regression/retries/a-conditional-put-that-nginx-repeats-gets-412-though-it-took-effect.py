#!/usr/bin/env python3
"""The answer to boto3's conditional put is lost, and nginx, on its defaults, sends it to the next gateway. The client gets 412 for its own write.

So the usual loop of reading, appending and putting with If-Match appends twice. CONTROL=1 loses no answer.
"""

import atexit
import shutil
import subprocess
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from relay import Relay
from replay_rig import CONTROL, boto, give_up, say, start, verdict

cluster = start("--nodes", "10", "--gateways", "2")
Relay(9100, urlsplit(cluster.s3[0]).port, lose=None if CONTROL else lambda data: b"if-match" in data.lower())
Path(cluster.work, "nginx.conf").write_text(f"""daemon off; master_process off; pid nginx.pid; events {{}}
http {{
    access_log off; client_body_temp_path body; proxy_temp_path proxy;
    upstream gateways {{ server 127.0.0.1:9100; server {urlsplit(cluster.s3[1]).netloc} backup; }}
    server {{ listen 127.0.0.1:9101; location / {{ proxy_pass http://gateways; proxy_set_header Host $http_host; }} }}
}}""")
nginx = subprocess.Popen([shutil.which("nginx") or give_up("no nginx"), "-p", cluster.work, "-c", "nginx.conf", "-e", "stderr"])
atexit.register(nginx.kill)
time.sleep(2)
s3, notes = boto(cluster, "http://127.0.0.1:9101"), {"Bucket": "reels", "Key": "notes"}
s3.create_bucket(Bucket="reels")
s3.put_object(**notes, Body=b"take 1\n")
for _ in range(3):
    old = s3.get_object(**notes)
    try:
        status = s3.put_object(**notes, Body=old["Body"].read() + b"take 2\n", IfMatch=old["ETag"])["ResponseMetadata"]["HTTPStatusCode"]
    except s3.exceptions.ClientError as error:
        status = error.response["ResponseMetadata"]["HTTPStatusCode"]
    say("the put got", status)
    if status != 412:
        break
found = s3.get_object(**notes)["Body"].read()
verdict([] if found == b"take 1\ntake 2\n" else [f"the only writer got 412 for a put that took effect, and the object is {found}"])
