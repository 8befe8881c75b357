#!/usr/bin/env python3
"""boto3, with its default timeout, copies a part that takes the gateway over 60 s. It is a scale model: 100 MB
at 24 Mbit/s between gateway and nodes stands for 4 GB at 1 Gbit/s. Needs tc and boto3, and takes 150 s.
CONTROL=1 has the same slow line, and a client that waits for 10 minutes."""
import os, subprocess, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
os.environ.setdefault("RIG_LIMIT", "300")
from base import CONTROL, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
try:
    import boto3, botocore.config
except ImportError:
    give_up("boto3 is not installed")
subprocess.run("ip link set lo mtu 1500", shell=True, check=True)
cluster = Cluster("--nodes", "10", "--shards", "100", "--tolerate", "10", "--stripe-size", "1MB")
# So that it has few stripes on the line at once, and names-2 stays out of it.
cluster.restart_with(["gateway-0"], "--memory", "100MB")
config = botocore.config.Config(retries={"total_max_attempts": 2}, **({"read_timeout": 600} if CONTROL else {}))
s3 = boto3.client("s3", endpoint_url=cluster.s3[0], aws_access_key_id=cluster.key[0], aws_secret_access_key=cluster.key[1], region_name="us-east-1", config=config)
s3.create_bucket(Bucket="reels")
s3.put_object(Bucket="reels", Key="master", Body=os.urandom(100_000_000))
upload = dict(Bucket="reels", Key="copy", UploadId=s3.create_multipart_upload(Bucket="reels", Key="copy")["UploadId"])
nodes = {it["pid"] for it in cluster.info()["processes"] if it["role"] == "node"}
listening = subprocess.run(["ss", "-tlnp"], capture_output=True, text=True).stdout.splitlines()
addresses = [line.split()[3].split(":") for line in listening if any(f"pid={pid}," in line for pid in nodes)]
rules = ["qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 24mbit quantum 60000", "qdisc add dev lo parent 1:1 bfifo limit 400000"]
rules += [f"filter add dev lo parent 1: protocol ip u32 match ip dst {ip} match ip dport {port} 0xffff flowid 1:1" for ip, port in addresses]
subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True).returncode and give_up("tc failed")
began, wrong = time.time(), []
try:
    s3.upload_part_copy(**upload, PartNumber=1, CopySource="reels/master")
except botocore.exceptions.ReadTimeoutError as error:
    wrong.append("both tries timed out, with not a byte of an answer")
print(f"it took {time.time() - began:.0f} s")
subprocess.run("tc qdisc del dev lo root", shell=True)
time.sleep(5)
print("parts saved:", len(s3.list_parts(**upload).get("Parts", [])))
verdict(wrong)
