#!/usr/bin/env python3
"""`bob` runs `rm` on a blob that only `ada` holds, which changes nothing. The feed must have as many `drop_hold` events as holds were dropped.
CONTROL=1 has bob hold it first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "lib"))
from token_rig import CONTROL, Cluster, say, verdict

cluster = Cluster()
ada, bob = cluster.grant("ada"), cluster.grant("bob")
blob = cluster.must("put", cluster.file("master", b"a master"), token=ada).split()[0]
if CONTROL:
    cluster.must("restore", blob, token=bob)
say("bob's rm:", cluster.run("rm", blob, token=bob).stdout.splitlines()[-1:])
say("the feed:", seen := [(it["what"], it["by"]) for it in cluster.events() if it["id"] == blob])
verdict(["the feed says that bob dropped a hold, and he had none"] * (seen.count(("drop_hold", "bob")) > seen.count(("hold", "bob"))))
