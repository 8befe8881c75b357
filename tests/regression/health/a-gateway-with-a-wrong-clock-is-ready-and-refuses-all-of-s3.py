#!/usr/bin/env python3
"""One of two gateways has a clock that is an hour out, as after a boot with the hardware clock in local time.
Needs faketime and boto3. CONTROL=1 leaves its clock right."""
import atexit, os, shutil, signal, subprocess, sys, time, urllib.error, urllib.request
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from base import CONTROL, PROGRAM, give_up, verdict
from s3_rig import Cluster, isolate

isolate()
try:
    import boto3, botocore
except ImportError:
    give_up("boto3 is not installed")
shutil.which("faketime") or give_up("faketime is not installed")
preload = subprocess.run(["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], capture_output=True, text=True).stdout.strip()
cluster = Cluster("--nodes", "10", "--gateways", "2", "--shards", "100", "--tolerate", "10")
cluster.client().must("PUT", "/reels")
cluster.client().must("PUT", "/reels/master", b"master")
cluster.signal("gateway-1", signal.SIGKILL)
time.sleep(1)
env = dict(os.environ, LD_PRELOAD=preload, FAKETIME="+0" if CONTROL else "-3600", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_DISABLE_SHM="1")
child = subprocess.Popen([PROGRAM, "gateway", "--config", f"{cluster.dir}/config/gateway-1.toml"], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(lambda: (child.kill(), child.wait()))


def status(url, **headers):
    try:
        return urllib.request.urlopen(urllib.request.Request(url, headers=headers)).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


while status(cluster.gateways[1] + "/healthz") != 200:
    time.sleep(0.2)
clients = [boto3.client("s3", endpoint_url=url, aws_access_key_id=cluster.key[0], aws_secret_access_key=cluster.key[1], region_name="shardtide") for url in cluster.s3]
links = [it.generate_presigned_url("get_object", {"Bucket": "reels", "Key": "master"}, ExpiresIn=1) for it in clients]
time.sleep(5)
wrong = []
for name, call in [("get", lambda: clients[1].get_object(Bucket="reels", Key="master")), ("put", lambda: clients[1].put_object(Bucket="reels", Key="new", Body=b"x"))]:
    try:
        call()
    except botocore.exceptions.ClientError as error:
        meta, ready = error.response["ResponseMetadata"], status(cluster.gateways[1] + "/readyz")
        if meta["HTTPStatusCode"] != 503 and ready == 200:
            wrong.append(f"{name}: {meta['HTTPStatusCode']} {error.response['Error']['Code']} after {meta['RetryAttempts']} retries, while /readyz is 200")
expired = [status(link) for link in links]
200 in expired and wrong.append(f"a link that has expired gets {expired} from the two gateways")
print("status speaks of a clock:", "clock" in cluster.run("status").stdout.lower())
verdict(wrong)
