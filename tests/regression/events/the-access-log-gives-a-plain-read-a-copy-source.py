#!/usr/bin/env python3
"""A scoped reader adds `?x-amz-copy-source=` to a plain read. Its line in the access log has the status 200, and names
as its source an object outside the scope, which nobody has read. CONTROL=1 leaves the parameter out.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, give_up, say, verdict

cluster = Cluster()
admin = cluster.client()
admin.must("PUT", "/reels")
admin.must("PUT", "/reels/take.mov", b"take")
guest = cluster.client(key=cluster.key_of(cluster.grant("guest", "--role", "read", "--scope", "reels")))
read = guest("GET", "/reels/take.mov", query={} if CONTROL else {"x-amz-copy-source": "vault/ending.mov"})
time.sleep(2)
lines = [it for log in Path(cluster.dir).rglob("gateway*.log") for it in log.read_text().splitlines() if it.startswith("{")]
[line] = [it for it in map(json.loads, lines) if it.get("request") == read.headers["x-amz-request-id"]] or give_up("no line")
say(line)
verdict([f"a {line['operation']} is logged with the source {line['copy_source']}"] if line.get("copy_source") else [])
