#!/usr/bin/env python3
"""A machine with the gateway, the coordinator and one of ten nodes is ten minutes slow. A link and a token have expired, and get 403.
The gateway starts again while the other nodes are paused, and each sends a delete just before those go on. Neither may take effect.
CONTROL=1 leaves the nodes running."""

import contextlib
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from s3_rig import clock
from token_rig import CONTROL, Cluster, fetch, give_up, restart_at, say, verdict

cluster = Cluster()
own_node, *others = cluster.named("node")
admin, machine = cluster.client(), [*cluster.named("coordinator"), own_node, *cluster.named("gateway")]
admin.must("PUT", "/reels")
for key in "link", "token":
    admin.must("PUT", "/reels/" + key, b"a master")
guest = cluster.client(key=cluster.key_of(cluster.grant("guest", "--expires", "5s")))
link = cluster.boto(signature_version="s3v4").generate_presigned_url("delete_object", {"Bucket": "reels", "Key": "link"}, 1)
*rest, gateway = restart_at(cluster, machine, "-600")
deletes = {"link": lambda: fetch(link, "DELETE", timeout=60), "token": lambda: guest("DELETE", "/reels/token")}
all(it().status == 403 for it in deletes.values()) or give_up("they have not expired")

paused = [] if CONTROL else others
gateway.kill()
gateway.wait()
for name in paused:
    cluster.signal(name, signal.SIGSTOP)
gateway = subprocess.Popen(gateway.args, env=cluster.env() | clock("-600"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
for _ in range(100):
    with contextlib.suppress(OSError):
        if cluster.api("GET", "/v1/whoami").status == 200:
            break
    time.sleep(0.5)
with ThreadPoolExecutor() as pool:
    answers = [pool.submit(it) for it in deletes.values()]
    time.sleep(1.5)
    for name in paused:
        cluster.signal(name, signal.SIGCONT)
    say("the deletes get", [it.result() for it in answers])
cluster.set_right([*rest, gateway], machine)
verdict([f"an expired {it} has deleted a master" for it in deletes if admin("GET", "/reels/" + it).status == 404])
