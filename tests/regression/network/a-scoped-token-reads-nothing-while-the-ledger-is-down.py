#!/usr/bin/env python3
"""A token with a scope uploads a blob and reads it. PostgreSQL stops, and the same read through the same gateway gets
503, though that gateway has looked the blob up, and serves it to other tokens.

CONTROL=1 gives the token no scope.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from base import CONTROL, give_up, isolate, say, verdict
from clock_rig import Cluster

isolate()
cluster = Cluster(gateways=1, ledger="postgres", flags=["--code", "grid"])
token = cluster.cli("token", "create", "editor", "--role", "write", *([] if CONTROL else ["--scope", "reels"])).stdout.strip() or give_up("no token")
data = os.urandom(100_000)
path = "/v1/blobs/" + cluster.http(0, "PUT", "/v1/blobs", data, token=token).json()["id"]
cluster.http(0, "GET", path, token=token).body == data or give_up("the first read failed")
cluster.stop_postgres()
time.sleep(3)
say("the admin's read gets", cluster.http(0, "GET", path))
again = cluster.http(0, "GET", path, token=token)
verdict([] if again.body == data else [f"the editor's read gets {again}"])
