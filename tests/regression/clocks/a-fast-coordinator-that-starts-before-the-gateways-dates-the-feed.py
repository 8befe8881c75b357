#!/usr/bin/env python3
"""The coordinator comes up a year fast, and the gateway only 20 s later. Meanwhile a lifecycle rule removes a lone delete marker.

The clock is then set right. That event must not be dated next year, a search of the last seconds must give nothing older,
and `undelete --since` must still refuse a date beyond the grace period. CONTROL=1 starts the coordinator with the right time.
"""

import signal
import sys
import threading
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, give_up, restart_at, say, verdict

cluster = Cluster()
s3, gateways, coordinators = cluster.boto(), cluster.named("gateway"), cluster.named("coordinator")
cluster.must("retention", "--grace", "10s")
for bucket in "drafts", "reels":
    s3.create_bucket(Bucket=bucket)
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
s3.delete_object(Bucket="drafts", Key="gone")
rule = {"Status": "Enabled", "Filter": {}, "Expiration": {"ExpiredObjectDeleteMarker": True}}
s3.put_bucket_lifecycle_configuration(Bucket="drafts", LifecycleConfiguration={"Rules": [rule]})

for name in gateways:
    cluster.signal(name, signal.SIGKILL)
threading.Timer(20, cluster.start, gateways).start()
children = restart_at(cluster, coordinators, "+0" if CONTROL else "+365d")
# The rule may have waited for the gateway.
deadline = time.monotonic() + 60
while time.monotonic() < deadline and s3.list_object_versions(Bucket="drafts").get("DeleteMarkers"):
    time.sleep(0.5)
cluster.set_right(children, coordinators)
expiries = [it["at"] for it in cluster.events() if it["what"] == "delete_version"] or give_up("the marker was not removed")
wrong = [f"a rule's event is dated {at}" for at in expiries if datetime.fromisoformat(at).timestamp() > time.time() + 60]

where = {"Bucket": "reels", "Key": "master.mov"}
s3.put_object(**where, Body=b"the master")
saved = time.time()
time.sleep(4)
s3.put_object(**where, Body=b"rubbish")
time.sleep(14)
if old := [(it["at"], it["what"]) for it in cluster.events("--since", "3s")]:
    wrong.append(f"after 14 quiet seconds `events --since 3s` gives {old}")
s3.put_object(**where, Body=b"more rubbish")
done = cluster.run("undelete", "s3://reels", "--since", f"{time.time() - saved - 1:.0f}s", "--yes")
say(f"undelete exits with {done.returncode}:", done.stdout, done.stderr)
if done.returncode == 0 and (now := s3.get_object(**where)["Body"].read()) != b"the master":
    wrong.append(f"`undelete --since` exits with 0, and the key has {now}")
verdict(wrong)
