#!/usr/bin/env python3
"""A gateway's link to the nodes has fallen to 100 Mbit/s. One client sends one blob of 160 MB, and should be slowed,
not refused. Needs tc. CONTROL=1 has the same link, and a gateway with so little --memory that it sends one stripe at a time.
CLI=1 uses `shardtide put`, and AWS=/path/to/aws the AWS CLI, with SIZE bytes."""
import http.client, os, subprocess, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
subprocess.run("ip link set lo mtu 1500", shell=True, check=True)
cluster = Cluster("--nodes", "10")
cluster.restart_with(["gateway-0"], "--memory", "400MB" if CONTROL else "8GB")
s3 = cluster.client()
s3.must("PUT", "/reels")
nodes = {it["pid"] for it in cluster.info()["processes"] if it["role"] == "node"}
listening = subprocess.run(["ss", "-tlnp"], capture_output=True, text=True).stdout.splitlines()
addresses = [line.split()[3].split(":") for line in listening if any(f"pid={pid}," in line for pid in nodes)]
rules = ["qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 60000", "qdisc add dev lo parent 1:1 bfifo limit 1500000"]
rules += [f"filter add dev lo parent 1: protocol ip u32 match ip dst {ip} match ip dport {port} 0xffff flowid 1:1" for ip, port in addresses]
subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True).returncode and give_up("tc failed")
body, began, wrong = os.urandom(int(os.environ.get("SIZE", 160_000_000))), time.time(), []
if os.environ.get("CLI") or os.environ.get("AWS"):
    open(cluster.work + "/master", "wb").write(body)
    done = cluster.run("put", cluster.work + "/master") if os.environ.get("CLI") else subprocess.run(
        [os.environ["AWS"], "s3", "cp", "--no-progress", cluster.work + "/master", "s3://reels/"], env=cluster.env(), capture_output=True, text=True)
    done.returncode and wrong.append(f"exit {done.returncode}: {done.stderr}")
else:
    answer = s3("PUT", "/reels/master", body, timeout=150)
    answer.status == 200 or wrong.append(repr(answer))
link = http.client.HTTPConnection(urlsplit(cluster.gateways[0]).netloc)
link.request("GET", "/readyz")
print(f"it took {time.time() - began:.0f} s; /readyz is {link.getresponse().status};", [it for it in cluster.run("status").stdout.splitlines() if it.startswith(("Margin", "Warning"))])
print(subprocess.run("tc -s class show dev lo | grep Sent", shell=True, capture_output=True, text=True).stdout.strip())
verdict(wrong)
