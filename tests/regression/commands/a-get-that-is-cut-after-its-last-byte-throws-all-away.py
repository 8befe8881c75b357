#!/usr/bin/env python3
"""`get` behind nginx, which sends chunks since `ssi` is on for every type. The connection is cut before the last, empty chunk. CONTROL=1 cuts it 100 bytes sooner."""
import atexit, os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate
import socket, threading

isolate()
cluster = Cluster("--nodes", "4", "--shards", "4", "--tolerate", "1")
open(source := cluster.work + "/source", "wb").write(data := os.urandom(1_000_000))
id = cluster.run("put", source).stdout.strip()
open(cluster.work + "/nginx.conf", "w").write(f"""daemon off; master_process off; pid {cluster.work}/pid; error_log {cluster.work}/log; events {{}}
http {{ access_log off; {"".join(f"{it}_temp_path {cluster.work}/{it};" for it in "client_body proxy fastcgi uwsgi scgi".split())}
server {{ listen 127.0.0.1:9000; location / {{ ssi on; ssi_types *; ssi_last_modified on; proxy_pass {cluster.gateways[0]}; }} }} }}""")
nginx = subprocess.Popen(["nginx", "-e", "/dev/null", "-c", cluster.work + "/nginx.conf"])
atexit.register(nginx.kill)
server, cuts = socket.create_server(("127.0.0.1", 9001)), []


def serve(near):
    with near, socket.create_connection(("127.0.0.1", 9000)) as far:
        far.sendall(near.recv(1 << 16).replace(b"\r\n\r\n", b"\r\nConnection: close\r\n\r\n"))
        answer = far.makefile("rb").read()
        if len(answer) > len(data) and answer.endswith(b"\r\n0\r\n\r\n") and not cuts:
            cuts.append(answer := answer[:-107 if CONTROL else -5])
        near.sendall(answer)


def accept():
    while True:
        threading.Thread(target=serve, args=server.accept()[:1], daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
time.sleep(1)
get = cluster.run("get", id, "-o", cluster.work + "/copy", "--endpoint", "http://127.0.0.1:9001")
cuts or give_up("nginx has sent no chunks")
print("get exits with", get.returncode, "and says", repr(get.stderr), "and leaves", [it for it in os.listdir(cluster.work) if it == "copy" or ".shardtide" in it])
verdict(["get has failed for good, and has kept nothing, though it had every byte"] if get.returncode else [])
