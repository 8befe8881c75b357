#!/usr/bin/env python3
"""Only the coordinator's clock is wrong, and the gateway, whose clock is right, is restarted. From its first answer on, an expired token must be
refused (coordinator two hours slow), and a default lock of one day must last a day (ten years fast). CONTROL=1 gives the coordinator the right time."""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, PROGRAM, Cluster, fetch, restart_at, say, verdict

cluster, wrong = Cluster("--longest-lock", "2d"), []
boto, [name] = cluster.boto(), cluster.named("gateway")
boto.create_bucket(Bucket="reels", ObjectLockEnabledForBucket=True)
boto.put_object_lock_configuration(Bucket="reels", ObjectLockConfiguration={
    "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}})
boto.put_object(Bucket="reels", Key="master", Body=b"a master")
expired = cluster.client(key=cluster.key_of(cluster.grant("freelancer", "--expires", "3s")))
for offset in "-2h", "+3650d":
    children = restart_at(cluster, cluster.named("coordinator"), "+0" if CONTROL else offset)
    cluster.signal(name, signal.SIGTERM)
    time.sleep(2)
    children.append(subprocess.Popen([PROGRAM, "gateway", "--config", f"{cluster.dir}/config/{name}.toml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    began, served, saved = time.time(), [], []
    while (age := time.time() - began) < 5:
        try:
            if expired("GET", "/reels/master").status == 200:
                served.append((round(age, 2), fetch(cluster.gateways[0] + "/readyz").status))
            if cluster.client()("PUT", "/reels/" + (key := f"draft{offset}-{age:.2f}"), b"a draft").status == 200:
                saved.append(key)
        except OSError:
            pass
        time.sleep(0.1)
    say(f"{offset}: {len(saved)} puts succeeded; the expired token was served at (seconds, /readyz) {served}")
    wrong += [f"an expired token has read the master {len(served)} times"] * bool(served)
    cluster.set_right(children, cluster.named("coordinator") + [name])
    hours = [round((boto.head_object(Bucket="reels", Key=key)["ObjectLockRetainUntilDate"].timestamp() - time.time()) / 3600) for key in saved]
    if odd := [it for it in hours if it != 24]:
        wrong.append(f"a default of 24 hours has locked {len(odd)} puts for compliance until {odd[0]:,} hours from now")
verdict(wrong)
