#!/usr/bin/env python3
"""boto3 changes an object's metadata, behind nginx. The first gateway's answer is lost, so nginx sends the request to the other. Nobody else writes.
HOW=delete makes it a delete with If-Match. CONTROL=1 copies to another key. Needs nginx and boto3."""
import atexit, os, shutil, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, boto, isolate
from relay import Relay

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
s3, port, work = cluster.client(), urlsplit(cluster.s3[0]).port, cluster.work
s3.must("PUT", "/reels")
etag = s3.must("PUT", "/reels/ep1", b"master").headers["etag"]
relay = Relay(9002, port, lose=lambda it: it.startswith((b"PUT", b"DELETE")))
folders = " ".join(f"{it}_temp_path {work}/{it};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
open(work + "/nginx.conf", "w").write(f"""daemon off; master_process off; user root; pid {work}/nginx.pid; events {{}}
http {{ access_log off; {folders} upstream s3 {{ server 127.0.0.1:9002; server 127.0.0.1:{port}; }}
    server {{ listen 127.0.0.1:9001; location / {{ proxy_set_header Host $http_host; proxy_pass http://s3; }} }} }}""")
proxy = subprocess.Popen([shutil.which("nginx") or give_up("no nginx"), "-e", work + "/nginx.log", "-c", work + "/nginx.conf"])
atexit.register(lambda: (proxy.kill(), proxy.wait()))
time.sleep(1.5)
editor, wrong = boto(cluster, "http://127.0.0.1:9001"), []
try:
    if os.environ.get("HOW") == "delete":
        editor.delete_object(Bucket="reels", Key="ep1", IfMatch=etag)
    else:
        editor.copy_object(Bucket="reels", Key="ep2" if CONTROL else "ep1", CopySource="reels/ep1", MetadataDirective="REPLACE", Metadata={"state": "approved"})
except Exception as error:
    wrong.append(str(error))
relay.lose and give_up("no answer was lost")
print("ep1 is now", (now := s3("HEAD", "/reels/ep1")).status, now.headers.get("x-amz-meta-state"))
verdict(wrong)
