#!/usr/bin/env python3
"""One of two gateways can't reach two of ten nodes. The nodes are well, and everybody else reaches them. A gateway that
says that it is ready for reads should be able to list, and to say 404. Needs nft. CONTROL=1 cuts it from one node."""
import atexit, os, signal, subprocess, sys, time, urllib.error, urllib.request
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
cluster = Cluster("--nodes", "10", "--gateways", "2", "--shards", "100", "--tolerate", "10", "--dead-after", "3s")
cluster.client().must("PUT", "/reels")
cluster.client().must("PUT", "/reels/master", b"master")
cluster.signal("gateway-1", signal.SIGKILL)
time.sleep(1)
# Its own group, by which the firewall knows its packets.
child = subprocess.Popen([PROGRAM, "gateway", "--config", f"{cluster.dir}/config/gateway-1.toml"], group=4242, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(lambda: (child.kill(), child.wait()))


def status(path):
    try:
        return urllib.request.urlopen(urllib.request.Request(cluster.gateways[1] + path, headers={"Authorization": "Bearer " + cluster.token})).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


while status("/readyz") != 200:
    time.sleep(0.2)
pids = [cluster.process(f"node-{n}")["pid"] for n in range(1 if CONTROL else 2)]
listening = subprocess.run(["ss", "-tlnp"], capture_output=True, text=True).stdout.splitlines()
ports = ",".join(line.split()[3].replace(":", " . ") for line in listening if any(f"pid={pid}," in line for pid in pids))
rules = f"add table inet cut; add chain inet cut out {{ type filter hook output priority 0; }}; add rule inet cut out meta skgid 4242 ip daddr . tcp dport {{ {ports} }} drop"
subprocess.run(["nft", rules]).returncode and give_up("nft failed")
time.sleep(20)
wrong, s3 = [], cluster.client(1)
cluster.client(0).must("GET", "/reels", query={"list-type": 2})
print("a GET of a key that exists:", s3("GET", "/reels/master").status, "; /readyz:", status("/readyz"))
for what, ask in [("an S3 listing", lambda: s3("GET", "/reels", query={"list-type": 2}).status), ("ListBuckets", lambda: s3("GET", "/").status),
                  ("a HEAD of a missing key", lambda: s3("HEAD", "/reels/none").status), ("`ls`", lambda: status("/v1/blobs"))]:
    got, ready = ask(), status("/readyz/reads")
    got == 503 and ready == 200 and wrong.append(f"{what} gets 503, while /readyz/reads is 200")
print(cluster.run("status").stdout)
verdict(wrong)
