#!/usr/bin/env python3
"""A gateway is killed while it sends a folder's ZIP through nginx on its defaults. The download ends as a success, with a part of the folder.
CONTROL=1 fetches a blob of that size instead."""

import atexit
import os
import shutil
import signal
import subprocess
import sys
import time
import zipfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from sites_rig import CONTROL, give_up, say, site, verdict

cluster, s3 = site("--shards", "100", "--tolerate", "10")
work = Path(cluster.work)
for nth in range(1 if CONTROL else 8):
    saved = s3.put_object(Bucket="reels", Key=f"day-12/{nth}.mov", Body=os.urandom(160_000_000 if CONTROL else 20_000_000))
path = "/v1/blobs/" + saved["ResponseMetadata"]["HTTPHeaders"]["x-shardtide-content-id"] if CONTROL else "/v1/buckets/reels/zip?prefix=day-12/"

temporary = "".join(f"{it}_temp_path {work}/nginx-{it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
(work / "nginx.conf").write_text(f"""daemon off; master_process off; pid {work}/nginx.pid; error_log {work}/nginx.log; events {{}}
http {{ access_log off; {temporary}
  server {{ listen 127.0.0.1:9001; location / {{ proxy_pass {cluster.gateways[0]}; proxy_set_header Host $http_host; }} }} }}""")
nginx = subprocess.Popen([shutil.which("nginx") or give_up("no nginx"), "-c", work / "nginx.conf", "-e", work / "nginx.log"])
atexit.register(nginx.kill)
time.sleep(1)

out = work / "download"
curl = subprocess.Popen(["curl", "-fsS", "-H", f"Authorization: Bearer {cluster.token}", "-o", out, "http://127.0.0.1:9001" + path])
end = time.time() + 30
while not (out.exists() and out.stat().st_size > 25_000_000) and time.time() < end:
    time.sleep(0.002)
cluster.signal("gateway-0", signal.SIGKILL)
code, size = curl.wait(60), out.stat().st_size
size < 160_000_000 or give_up("the download ended before the gateway did")
say(f"curl exits with {code}, and has {size} bytes of 160 MB; a ZIP: {zipfile.is_zipfile(out)}")
verdict(["a download that was cut short ended as a success"] * (code == 0))
