#!/usr/bin/env python3
"""An upload in parts is interrupted. Somebody saves a draft under its key. Later the editor saves a new master, with a client that goes on with any
unfinished upload of the key: MinIO's SDK for JavaScript by itself (if `node` finds it), and `s3cmd --continue-put`. All its bytes are sent after the
draft was confirmed. It reports success, and the key keeps the draft. The control has no unfinished upload."""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, say, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "5")
s3, wrong, file = cluster.client(), [], f"{cluster.work}/master.mov"
s3.must("PUT", "/reels")
host, (access, secret) = s3.host, cluster.key
SCRIPT = f"""new (require('minio').Client)({{endPoint: '127.0.0.1', port: {host.split(':')[1]}, useSSL: false, accessKey: '{access}', secretKey: '{secret}'}})
    .fPutObject('reels', 'minio-js', '{file}').then(console.log)"""
clients = {"s3cmd": ["s3cmd", "-c", "/dev/null", f"--host={host}", f"--host-bucket={host}", "--no-ssl", f"--access_key={access}", f"--secret_key={secret}",
                     "--region=us-east-1", "--no-progress", "put", "--continue-put", file, "s3://reels/s3cmd"]}
if subprocess.run("node -e \"require('minio')\"", shell=True, capture_output=True, check=False).returncode == 0:
    clients["minio-js"] = ["node", "-e", SCRIPT]
for key, command in clients.items():
    if not CONTROL:
        upload = s3.must("POST", f"/reels/{key}", query={"uploads": ""}).tag("UploadId")
        s3.must("PUT", f"/reels/{key}", os.urandom(5 << 20), {"uploadId": upload, "partNumber": 1})
    s3.must("PUT", f"/reels/{key}", b"a draft")
    time.sleep(3)
    Path(file).write_bytes(master := os.urandom(70 << 20))
    done = subprocess.run(command, env=cluster.env(), capture_output=True, text=True, check=False)
    got = s3.must("GET", f"/reels/{key}").body
    say(key, "exits with", done.returncode, (done.stdout + done.stderr)[-300:], "and the key has", got[:7] if got != master else "the master")
    if done.returncode == 0 and got != master:
        wrong.append(f"{key} reported success for a file that it began to send after the draft was confirmed, and the key has the draft")
verdict(wrong)
