#!/usr/bin/env python3
"""A scoped token asks for a blob's size. An admin then moves the object to a bucket outside the scope, and the gateway
refuses the token that blob's references. Later PostgreSQL stops, and the same gateway sends the token all its bytes.

CONTROL=1 leaves PostgreSQL running.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from clock_rig import s3_clients
from outage_rig import Cluster, b3

isolate()
cluster = Cluster(gateways=1, ledger="postgres", flags=["--code", "grid"])
[admin] = s3_clients(cluster)
token = cluster.cli("token", "create", "guest", "--role", "read", "--scope", "reels").stdout.strip() or give_up("no token")
data = os.urandom(100_000)
path = "/v1/blobs/" + b3(data)
admin.must("PUT", "/reels")
admin.must("PUT", "/vault")
admin.must("PUT", "/reels/ending", data)
cluster.http(0, "HEAD", path, token=token).ok or give_up("the blob was never in the scope")
cluster.s3(0, "PUT", "/vault/ending", headers={"x-amz-copy-source": "/reels/ending"}).ok or give_up("no copy")
admin.must("DELETE", "/reels/ending")
time.sleep(10)
refused = cluster.http(0, "GET", path + "/references", token=token)
say("after the move, asking for its references gets", refused)
refused.status == 403 or give_up("the blob is still in the scope")
if not CONTROL:
    cluster.stop_postgres()
time.sleep(1)
read = cluster.http(0, "GET", path, token=token)
say("the guest's read gets", read)
verdict(["the guest has read a blob whose only name is outside its scope"] if read.body == data else [])
