#!/usr/bin/env python3
"""An operator's POST /v1/epoch/advance, with Shardtide-Since, waits at a paused gateway. It is sent again to the other, succeeds, and the
change finishes. Then the gateway wakes. CONTROL=1 gives the epoch in `from`. The open connection stands for a proxy's."""
import http.client, json, os, signal, sys, time
from urllib.parse import urlsplit
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from concurrent.futures import ThreadPoolExecutor
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10", "--gateways", "2")


def send(gateway, method, path, body=None, **headers):
    link = http.client.HTTPConnection(urlsplit(cluster.gateways[gateway]).netloc)
    link.request(method, path, body, {"Authorization": "Bearer " + cluster.token, "Content-Type": "application/json", **headers})
    return link


get = lambda path: json.load(send(1, "GET", path).getresponse())
since = lambda: {"Shardtide-Since": get("/v1/since").get("since", "")}
body = json.dumps({"from": get("/v1/status")["epoch"]} if CONTROL else {})
header = since()
cluster.signal("gateway-0", signal.SIGSTOP)
first = send(0, "POST", "/v1/epoch/advance", body, **header)
time.sleep(10)
send(1, "POST", "/v1/epoch/advance", body, **since()).getresponse().status == 200 or give_up("the second try")
while (status := get("/v1/status"))["changing"]:
    time.sleep(0.3)
cluster.signal("gateway-0", signal.SIGCONT)
print("the first try:", first.getresponse().read())
now = get("/v1/status")["epoch"]
verdict([f"epoch {status['epoch']} has become {now}"] * (now != status["epoch"]))
