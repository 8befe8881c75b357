#!/usr/bin/env python3
"""The machine with the gateway and the coordinator is two hours slow. Every other clock is right. A link for a day, which was signed
three hours ago, overwrites a master. The clock is set right, and `undelete --since 1h` must undo that.
CONTROL=1 overwrites it with `put --to`."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from s3_rig import clock
from token_rig import CONTROL, Cluster, fetch, restart_at, say, verdict

SIGN = """import boto3, botocore.config
s3 = boto3.client("s3", config=botocore.config.Config(signature_version="s3v4"))
print(s3.generate_presigned_url("put_object", {"Bucket": "reels", "Key": "master"}, 86400))"""

cluster = Cluster()
admin, machine = cluster.client(), cluster.named("coordinator") + cluster.named("gateway")
link = subprocess.run([sys.executable, "-c", SIGN], env=cluster.env() | clock("-3h"), capture_output=True, text=True, check=True).stdout
admin.must("PUT", "/reels")
admin.must("PUT", "/reels/master", b"a master")
children = restart_at(cluster, machine, "-2h")
time.sleep(5)
if CONTROL:
    cluster.must("put", cluster.file("master", b"junk"), "--to", "s3://reels/")
else:
    say("the link gets", fetch(link.strip(), "PUT", b"junk"))
cluster.set_right(children, machine)
say("the puts are dated", [it["at"] for it in cluster.events() if it["what"] == "put"])
say("undelete --since 1h:", cluster.must("undelete", "s3://reels", "--since", "1h", "--yes"))
verdict(["undelete --since 1h exits with 0, and the master is not back"] * (admin("GET", "/reels/master").body != b"a master"))
