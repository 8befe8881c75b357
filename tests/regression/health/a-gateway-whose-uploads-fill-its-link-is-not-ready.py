#!/usr/bin/env python3
"""Six uploads fill a gateway's link to the nodes, of RATE. It goes on saving and reading, and should stay ready. Needs tc.
CONTROL=1 has the same link, and no large uploads."""
import http.client, os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
subprocess.run("ip link set lo mtu 1500", shell=True, check=True)
cluster = Cluster("--nodes", "10")
cluster.restart_with(["gateway-0"], "--memory", "8GB")
s3 = cluster.client()
s3.must("PUT", "/reels")
s3.must("PUT", "/reels/small", b"x" * 1000)
nodes = {it["pid"] for it in cluster.info()["processes"] if it["role"] == "node"}
listening = subprocess.run(["ss", "-tlnp"], capture_output=True, text=True).stdout.splitlines()
addresses = [line.split()[3].split(":") for line in listening if any(f"pid={pid}," in line for pid in nodes)]
rules = ["qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:1 htb rate {os.environ.get('RATE', '200mbit')} quantum 60000", "qdisc add dev lo parent 1:1 bfifo limit 1500000"]
rules += [f"filter add dev lo parent 1: protocol ip u32 match ip dst {ip} match ip dport {port} 0xffff flowid 1:1" for ip, port in addresses]
subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True).returncode and give_up("tc failed")
import collections, threading
uploads, reads, ready, why = [], [], collections.Counter(), None


def upload(nth):
    for _ in range(20):
        uploads.append(cluster.client()("PUT", f"/reels/{nth}", os.urandom(30_000_000), timeout=200).status)


def read():
    for _ in range(100):
        began = time.time()
        reads.append((cluster.client()("GET", "/reels/small").status, round(time.time() - began, 1)))
        time.sleep(2)


for nth in range(0 if CONTROL else int(os.environ.get("UPLOADS", 6))):
    threading.Thread(target=upload, args=(nth,), daemon=True).start()
threading.Thread(target=read, daemon=True).start()
for _ in range(45):
    for path in ("/readyz", "/readyz/reads"):
        link = http.client.HTTPConnection(urlsplit(cluster.gateways[0]).netloc)
        link.request("GET", path)
        answer = link.getresponse()
        ready[path, answer.status] += 1
        why = why if answer.status == 200 else answer.read()
    time.sleep(1)
print("uploads:", uploads, "reads:", reads, "\nready:", dict(ready), flush=True)
verdict([repr(why)] if why else [])
