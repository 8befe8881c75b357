#!/usr/bin/env python3
"""The coordinator's clock is two hours slow; the gateway's, the nodes' and the clients' are right. A token deletes a master and overwrites a cut.
Seconds later `events --since 1h` must show that. The clock is then set right, and `undelete --since 1h` must undo it.
CONTROL=1 restarts it with the right time."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, restart_at, say, verdict

cluster = Cluster()
admin, leaked = cluster.client(), cluster.client(key=cluster.key_of(cluster.grant("leaked")))
admin.must("PUT", "/reels")
for key in "master", "cut":
    admin.must("PUT", "/reels/" + key, b"good " + key.encode())
children = restart_at(cluster, cluster.named("coordinator"), "+0" if CONTROL else "-2h")
time.sleep(5)
leaked.must("DELETE", "/reels/master")
leaked.must("PUT", "/reels/cut", b"junk")
say("events --by leaked:", [(it["at"], it["what"]) for it in cluster.events("--by", "leaked")])
say("with --since 1h:", recent := [it["what"] for it in cluster.events("--by", "leaked", "--since", "1h")])
say("status mentions a clock:", "clock" in cluster.must("status"))
cluster.set_right(children, cluster.named("coordinator"))
say("undelete --since 1h:", cluster.must("undelete", "s3://reels", "--since", "1h", "--yes").splitlines()[-1])
verdict(["events --since 1h lacks edits that are seconds old"] * (recent != ["delete", "put"])
        + [f"undelete --since 1h exits with 0, and {key} is not back" for key in ("master", "cut")
           if admin("GET", "/reels/" + key).body != b"good " + key.encode()])
