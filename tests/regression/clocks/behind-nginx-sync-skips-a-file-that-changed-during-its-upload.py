#!/usr/bin/env python3
"""`aws s3 sync` sends a file over a slow line to nginx, which by default takes a whole body before it passes a request on. Meanwhile the
file is changed in place. No later sync sends it. CONTROL=1 has `proxy_request_buffering off`. Needs the AWS CLI, nginx and tc."""
import atexit, os, shutil, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, give_up, verdict
from s3_client import value
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10")
s3, work = cluster.client(), cluster.work
s3.must("PUT", "/reels")
os.mkdir(work + "/reels")
open(work + "/nginx.conf", "w").write(f"""user root; daemon off; master_process off; pid {work}/pid; error_log {work}/log; events {{}}
http {{ access_log off; client_max_body_size 0; client_body_temp_path {work}/body; proxy_temp_path {work}/proxy;
  server {{ listen 127.0.0.1:9001; location / {{ proxy_pass {cluster.s3[0]}; proxy_set_header Host $http_host; proxy_http_version 1.1;
    proxy_request_buffering {"off" if CONTROL else "on"}; }} }} }}""")
nginx = subprocess.Popen([shutil.which("nginx") or give_up("no nginx"), "-e", work + "/log", "-c", work + "/nginx.conf"])
atexit.register(lambda: (nginx.kill(), nginx.wait()))
for line in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 4mbit quantum 60000",
             "filter add dev lo parent 1: protocol ip u32 match ip dport 9001 0xffff flowid 1:1"):
    subprocess.run(["tc", *line.split()], check=True)
path, sync = work + "/reels/ep1.mov", ["aws", "--endpoint-url", "http://127.0.0.1:9001", "s3", "sync", "--no-progress", work + "/reels", "s3://reels"]
open(path, "wb").write(b"draft " + os.urandom(5_000_000))
time.sleep(2)
first = subprocess.Popen(sync, env=cluster.env())
while int(subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True).stdout.split("Sent ")[1].split()[0]) < 2_000_000:
    time.sleep(0.1)
with open(path, "r+b") as file:
    file.write(b"MASTER")
first.wait() == 0 or give_up("the first sync failed")
print("the second sync:", flush=True)
subprocess.run(sync, env=cluster.env()).returncode == 0 or give_up("the second sync failed")
now = value(s3, "/reels/ep1.mov")
verdict([] if now == open(path, "rb").read() else [f"sync has exited with 0, and the archive's copy begins with {now[:6]!r}"])
